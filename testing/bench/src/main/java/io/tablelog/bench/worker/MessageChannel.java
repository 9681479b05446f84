package io.tablelog.bench.worker;

import com.fasterxml.jackson.annotation.JsonAutoDetect.Visibility;
import com.fasterxml.jackson.annotation.PropertyAccessor;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.dataformat.smile.databind.SmileMapper;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.Closeable;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.net.Socket;

/** A TCP connection that carries {@link Messages}, each as its length and its binary JSON. */
final class MessageChannel implements Closeable {
  private static final ObjectMapper MAPPER =
      SmileMapper.builder()
          .visibility(PropertyAccessor.GETTER, Visibility.NONE)
          .visibility(PropertyAccessor.IS_GETTER, Visibility.NONE)
          .visibility(PropertyAccessor.FIELD, Visibility.ANY)
          .build();

  private final Socket socket;
  private final DataInputStream input;
  private final DataOutputStream output;

  MessageChannel(Socket socket) throws IOException {
    this.socket = socket;
    socket.setTcpNoDelay(true);
    socket.setKeepAlive(true);
    input = new DataInputStream(new BufferedInputStream(socket.getInputStream()));
    output = new DataOutputStream(new BufferedOutputStream(socket.getOutputStream()));
  }

  void sendMessage(Record message) throws IOException {
    byte[] bytes = MAPPER.writeValueAsBytes(message);
    output.writeInt(bytes.length);
    output.write(bytes);
    output.flush();
  }

  <T extends Record> T receiveMessage(Class<T> type) throws IOException {
    try {
      return MAPPER.readValue(input.readNBytes(input.readInt()), type);
    } catch (IOException | IllegalArgumentException failure) {
      throw new IOException(
          "Received no %s from %s: %s".formatted(type.getSimpleName(), this, failure), failure);
    }
  }

  /** Blocks until the peer closes the connection. */
  void waitForClose() throws IOException {
    var unused = input.read();
  }

  @Override
  public void close() throws IOException {
    socket.close();
  }

  @Override
  public String toString() {
    return "the benchmark process at " + socket.getRemoteSocketAddress();
  }
}
