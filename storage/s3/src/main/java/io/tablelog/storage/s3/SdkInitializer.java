package io.tablelog.storage.s3;

import java.io.StringReader;
import java.util.List;
import javax.xml.stream.XMLInputFactory;
import javax.xml.stream.XMLStreamException;
import software.amazon.awssdk.http.SdkHttpMethod;
import software.amazon.awssdk.http.SdkHttpRequest;
import software.amazon.awssdk.http.auth.aws.signer.AwsV4HttpSigner;
import software.amazon.awssdk.identity.spi.AwsCredentialsIdentity;
import software.amazon.awssdk.services.s3.model.GetObjectRequest;
import software.amazon.awssdk.services.s3.model.GetObjectResponse;
import software.amazon.awssdk.services.s3.model.PutObjectRequest;
import software.amazon.awssdk.services.s3.model.PutObjectResponse;

/**
 * Initializes the parts of the SDK and the JDK that the first requests need and that the creation
 * of a client does not, so that both can proceed in parallel (journal/decisions/s3-client.md).
 */
final class SdkInitializer {
  private SdkInitializer() {}

  static void initializeRequestPath() {
    var unusedSignature =
        AwsV4HttpSigner.create()
            .sign(
                request ->
                    request
                        .identity(AwsCredentialsIdentity.create("unused", "unused"))
                        .request(
                            SdkHttpRequest.builder()
                                .method(SdkHttpMethod.GET)
                                .protocol("https")
                                .host("never-sent.invalid")
                                .build())
                        .putProperty(AwsV4HttpSigner.SERVICE_SIGNING_NAME, "s3")
                        .putProperty(AwsV4HttpSigner.REGION_NAME, "unused"));
    var unusedModels =
        List.of(
            GetObjectRequest.builder().build(),
            GetObjectResponse.builder().build(),
            PutObjectRequest.builder().build(),
            PutObjectResponse.builder().build());
    try {
      // Opening a table ends with a NoSuchKey response.
      var unusedEvent =
          XMLInputFactory.newInstance()
              .createXMLEventReader(new StringReader("<Error/>"))
              .nextTag();
    } catch (XMLStreamException e) {
      throw new IllegalStateException("The XML parser rejected a constant document", e);
    }
  }
}
