package com.palomarseats.packlog;

import java.io.ByteArrayInputStream;
import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.SocketException;
import java.util.zip.GZIPInputStream;
import org.apache.hc.core5.http.ClassicHttpRequest;
import org.apache.hc.core5.http.ClassicHttpResponse;
import org.apache.hc.core5.http.HttpEntity;
import org.apache.hc.core5.http.HttpException;
import org.apache.hc.core5.http.config.Http1Config;
import org.apache.hc.core5.http.impl.DefaultConnectionReuseStrategy;
import org.apache.hc.core5.http.impl.io.DefaultBHttpClientConnection;
import org.apache.hc.core5.http.protocol.HttpCoreContext;

/** One HTTP connection. Another thread may close it. */
final class Connection implements Closeable {
  long expiryMillis;
  private volatile Socket socket = new Socket();
  private volatile boolean isClosed;
  private final DefaultBHttpClientConnection http = new DefaultBHttpClientConnection(Http1Config.DEFAULT);

  /** Connects if necessary, and sends no request. credential may be null. */
  void prepareSocket(Node node, Credential credential, int silenceTimeoutMillis) throws IOException {
    boolean isNew = !socket.isConnected();
    if (isNew) {
      connectSocket(node, silenceTimeoutMillis);
    }
    socket.setSoTimeout(silenceTimeoutMillis);
    if (isNew) {
      http.bind(credential == null ? socket : credential.performHandshake(socket));
    }
  }

  /** Tries each IP address of the node's host. */
  private void connectSocket(Node node, int timeoutMillis) throws IOException {
    IOException failure = new SocketException("the connection is closed");
    for (InetAddress address : InetAddress.getAllByName(node.host)) {
      socket = new Socket();
      if (isClosed) {
        break;
      }
      try {
        socket.setTcpNoDelay(true);
        socket.connect(new InetSocketAddress(address, node.port), timeoutMillis);
        return;
      } catch (IOException error) {
        socket.close();
        failure = error;
      }
    }
    throw failure;
  }

  /** Avoids HttpRequestExecutor, which closes the SSLSocket after a timeout; see {@link #close}. */
  ClassicHttpResponse sendRequest(ClassicHttpRequest request) throws IOException {
    try {
      http.sendRequestHeader(request);
      http.sendRequestEntity(request);
      http.flush();
      ClassicHttpResponse response = http.receiveResponseHeader();
      if (response.getCode() < 200) { // The final response would otherwise answer the next request.
        throw new IOException("the response has status " + response.getCode() + ", expected at least 200");
      }
      http.receiveResponseEntity(response);
      return response;
    } catch (HttpException error) {
      throw new IOException(error);
    }
  }

  static byte[] readBody(ClassicHttpResponse response) throws IOException {
    HttpEntity entity = response.getEntity();
    if (entity == null) {
      return new byte[0];
    }
    byte[] body = entity.getContent().readAllBytes(); // Closing the stream after a timeout would wait again.
    if (!"gzip".equals(entity.getContentEncoding())) {
      return body;
    }
    try (InputStream input = new GZIPInputStream(new ByteArrayInputStream(body))) {
      return input.readAllBytes();
    }
  }

  static boolean isReusable(ClassicHttpResponse response) {
    return DefaultConnectionReuseStrategy.INSTANCE.keepAlive(null, response, HttpCoreContext.create());
  }

  /** Closes the socket below TLS, because closing an SSLSocket can wait for a frozen node. */
  @Override
  public void close() {
    isClosed = true;
    try {
      socket.close();
    } catch (IOException error) {
      // The descriptor is released anyway.
    }
  }
}
