package io.tablelog.server.http;

import io.tablelog.core.service.Caller;
import java.net.URI;

/**
 * An authenticated request.
 *
 * @param caller whose rights the endpoint must check for each table that it touches
 */
public record HttpRequest(String method, URI uri, byte[] body, Caller caller) {}
