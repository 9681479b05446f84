package io.tablelog.storage.s3;

import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.protocols.jsoncore.JsonWriter;
import software.amazon.awssdk.services.s3.model.ChecksumAlgorithm;
import software.amazon.awssdk.services.s3.model.CreateMultipartUploadRequest;
import software.amazon.awssdk.services.s3.model.ObjectCannedACL;
import software.amazon.awssdk.services.s3.model.PutObjectRequest;
import software.amazon.awssdk.services.s3.model.ServerSideEncryption;

/**
 * The encryption, access control list and checksum of new objects. Null is the bucket's default.
 */
record WriteOptions(
    @Nullable ServerSideEncryption encryption,
    @Nullable String kmsKeyId,
    @Nullable String kmsContext,
    @Nullable ObjectCannedACL acl,
    @Nullable ChecksumAlgorithm checksum) {
  private static final String NO_ENCRYPTION = "NONE";

  /** The names that S3, its documentation and Hadoop use. */
  private static final Map<String, ServerSideEncryption> ENCRYPTION_BY_NAME =
      Map.of(
          "AES256", ServerSideEncryption.AES256,
          "SSE-S3", ServerSideEncryption.AES256,
          "aws:kms", ServerSideEncryption.AWS_KMS,
          "SSE-KMS", ServerSideEncryption.AWS_KMS,
          "aws:kms:dsse", ServerSideEncryption.AWS_KMS_DSSE,
          "DSSE-KMS", ServerSideEncryption.AWS_KMS_DSSE);

  static WriteOptions parseVariables(Variables variables) {
    Set<String> names = new TreeSet<>(ENCRYPTION_BY_NAME.keySet());
    names.add(NO_ENCRYPTION);
    ServerSideEncryption encryption =
        variables.findChoice(Variables.ENCRYPTION, names).map(ENCRYPTION_BY_NAME::get).orElse(null);
    if (variables.findValue(Variables.KMS_KEY_ID, Variables.KMS_CONTEXT).isPresent()
        && (encryption == null || encryption == ServerSideEncryption.AES256)) {
      throw new IllegalArgumentException(
          "A KMS key or context requires " + Variables.ENCRYPTION + "=SSE-KMS or DSSE-KMS");
    }
    return new WriteOptions(
        encryption,
        variables.findValue(Variables.KMS_KEY_ID).orElse(null),
        variables.findValue(Variables.KMS_CONTEXT).map(WriteOptions::encodeContext).orElse(null),
        variables.findChoice(Variables.ACL, ObjectCannedACL.knownValues()).orElse(null),
        variables
            .findChoice(
                Variables.CHECKSUM,
                List.of(
                    ChecksumAlgorithm.CRC32,
                    ChecksumAlgorithm.CRC32_C,
                    ChecksumAlgorithm.SHA1,
                    ChecksumAlgorithm.SHA256))
            .orElse(null));
  }

  PutObjectRequest.Builder createPutRequest() {
    return PutObjectRequest.builder()
        .serverSideEncryption(encryption)
        .ssekmsKeyId(kmsKeyId)
        .ssekmsEncryptionContext(kmsContext)
        .acl(acl)
        .checksumAlgorithm(checksum);
  }

  CreateMultipartUploadRequest.Builder createUploadRequest() {
    return CreateMultipartUploadRequest.builder()
        .serverSideEncryption(encryption)
        .ssekmsKeyId(kmsKeyId)
        .ssekmsEncryptionContext(kmsContext)
        .acl(acl)
        .checksumAlgorithm(checksum);
  }

  /** Converts {@code key=value,...} to the Base64 JSON that S3 expects. */
  private static String encodeContext(String pairs) {
    JsonWriter json = JsonWriter.create().writeStartObject();
    for (String pair : pairs.split(",")) {
      String[] keyAndValue = pair.split("=", 2);
      if (keyAndValue.length != 2) {
        throw new IllegalArgumentException(
            "Invalid entry \"%s\" in %s: expected KEY=VALUE"
                .formatted(pair, Variables.KMS_CONTEXT));
      }
      json.writeFieldName(keyAndValue[0].strip()).writeValue(keyAndValue[1].strip());
    }
    return Base64.getEncoder().encodeToString(json.writeEndObject().getBytes());
  }
}
