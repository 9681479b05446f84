package io.tablelog.storage.s3;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.net.httpserver.Headers;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import com.sun.net.httpserver.HttpsServer;
import io.tablelog.storage.ObjectStore;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Function;

/** A scripted HTTP service on the loopback interface, which records its requests. */
final class MockService implements AutoCloseable {
  record Request(String method, URI uri, Headers headers, String body) {
    String getHeader(String name) {
      return Objects.toString(headers.getFirst(name), "");
    }
  }

  record Response(int status, String body, Map<String, String> headers) {
    static Response createSuccess(String body) {
      return new Response(200, body, Map.of("ETag", "etag"));
    }

    static Response createError(int status, String code) {
      return new Response(status, "<Error><Code>" + code + "</Code></Error>", Map.of());
    }
  }

  private final List<Request> requests = new CopyOnWriteArrayList<>();
  private final HttpServer server;
  private volatile Function<Request, Response> script = request -> Response.createSuccess("");

  MockService() throws IOException {
    this(HttpServer.create());
  }

  MockService(HttpServer server) throws IOException {
    this.server = server;
    server.bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.createContext("/", this::handleExchange);
    server.start();
  }

  void setScript(Function<Request, Response> script) {
    this.script = script;
  }

  String getEndpoint() {
    return (server instanceof HttpsServer ? "https" : "http")
        + "://127.0.0.1:"
        + server.getAddress().getPort();
  }

  List<Request> getRequests() {
    return requests;
  }

  /** Returns a new map with the variables of a client of this service, without credentials. */
  Map<String, String> createEnvironment() {
    return new HashMap<>(
        Map.of(
            Variables.ENDPOINT,
            getEndpoint(),
            Variables.REGION,
            "eu-west-1",
            "AWS_EC2_METADATA_DISABLED",
            "true"));
  }

  /** Opens a store on this service with an access key and the additional {@code variables}. */
  ObjectStore openStore(Map<String, String> variables) {
    Map<String, String> environment = createEnvironment();
    environment.putAll(
        Map.of(Variables.ACCESS_KEY_ID, "user-key", Variables.SECRET_ACCESS_KEY, "secret"));
    environment.putAll(variables);
    return ObjectStores.openStore("s3a://bucket", environment);
  }

  @Override
  public void close() {
    server.stop(0);
  }

  private void handleExchange(HttpExchange exchange) throws IOException {
    try (exchange) {
      Request request =
          new Request(
              exchange.getRequestMethod(),
              exchange.getRequestURI(),
              exchange.getRequestHeaders(),
              new String(exchange.getRequestBody().readAllBytes(), UTF_8));
      requests.add(request);
      Response response = script.apply(request);
      byte[] body = response.body().getBytes(UTF_8);
      response.headers().forEach(exchange.getResponseHeaders()::add);
      exchange.sendResponseHeaders(response.status(), body.length == 0 ? -1 : body.length);
      if (body.length > 0) {
        exchange.getResponseBody().write(body);
      }
    }
  }
}
