package io.tablelog.server.http;

import io.tablelog.core.service.Caller;
import io.tablelog.core.service.RequestContext;
import java.util.HashMap;
import java.util.Map;
import org.eclipse.jetty.http.HttpFields;
import org.eclipse.jetty.util.Fields;

/**
 * An authenticated request that has been admitted.
 *
 * @param pathParameters the values of the variables in the endpoint's path template
 * @param caller whose rights the endpoint must check for each table that it touches
 * @param context cancelled when the client disconnects
 */
public record HttpRequest(
    String method,
    String path,
    Map<String, String> pathParameters,
    Fields queryParameters,
    HttpFields headers,
    byte[] body,
    Caller caller,
    RequestContext context) {
  public HttpRequest withPathParameter(String name, String value) {
    Map<String, String> parameters = new HashMap<>(pathParameters);
    parameters.put(name, value);
    return new HttpRequest(
        method, path, parameters, queryParameters, headers, body, caller, context);
  }
}
