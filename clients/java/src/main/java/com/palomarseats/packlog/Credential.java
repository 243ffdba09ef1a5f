package com.palomarseats.packlog;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.core.JsonProcessingException;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.math.BigInteger;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.Certificate;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.time.DateTimeException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLParameters;
import javax.net.ssl.SSLPeerUnverifiedException;
import javax.net.ssl.SSLSocket;
import javax.net.ssl.TrustManagerFactory;

/** The token, the authority and the revocations of a credential file. */
final class Credential {
  private static final String SERVER_NAME = "node.packlog.internal";

  private record Content(
      @JsonProperty("token") String token,
      @JsonProperty("authority") String authority,
      @JsonProperty("revoked_certificates") List<String> revokedCertificates,
      @JsonProperty("revoked_ranges") List<String> revokedRanges) {}

  private record RevokedRange(String subject, Instant endTime) {
    boolean containsCertificate(X509Certificate certificate) {
      return subject.equals(certificate.getSubjectX500Principal().getName().split(",")[0])
          && certificate.getNotBefore().toInstant().isBefore(endTime);
    }
  }

  final String token;
  private final SSLContext tlsContext;
  private final Set<BigInteger> revokedSerialNumbers = new HashSet<>();
  private final List<RevokedRange> revokedRanges = new ArrayList<>();

  Credential(Path path) {
    try {
      Content content = Json.decodeValue(Files.readAllBytes(path), Content.class);
      if (content.authority() == null || content.token() == null || !content.token().matches("[!-~]+")) {
        throw new IllegalArgumentException("it lacks an authority or a token of printable ASCII");
      }
      token = content.token();
      tlsContext = createTlsContext(content.authority());
      content.revokedCertificates().forEach(text -> revokedSerialNumbers.add(new BigInteger(text, 16)));
      for (String range : content.revokedRanges()) {
        String[] parts = range.split(" before ", 2);
        revokedRanges.add(new RevokedRange("CN=" + parts[0], Instant.parse(parts[parts.length - 1])));
      }
    } catch (JsonProcessingException error) { // Its message may quote the token.
      throw new IllegalArgumentException("credentialFile " + path + " is not the JSON of a credential");
    } catch (GeneralSecurityException | IllegalArgumentException | DateTimeException error) {
      throw new IllegalArgumentException("credentialFile " + path + " is invalid: " + error.getMessage(), error);
    } catch (IOException error) {
      throw new UncheckedIOException("cannot read credentialFile " + path, error);
    }
  }

  private static SSLContext createTlsContext(String authority) throws GeneralSecurityException, IOException {
    KeyStore store = KeyStore.getInstance(KeyStore.getDefaultType());
    store.load(null, null);
    var input = new ByteArrayInputStream(authority.getBytes(UTF_8));
    for (Certificate certificate : CertificateFactory.getInstance("X.509").generateCertificates(input)) {
      store.setCertificateEntry("authority-" + store.size(), certificate);
    }
    if (store.size() == 0) {
      throw new IllegalArgumentException("authority has no certificate");
    }
    TrustManagerFactory trustManagers = TrustManagerFactory.getInstance("PKIX");
    trustManagers.init(store);
    SSLContext context = SSLContext.getInstance("TLSv1.3");
    context.init(null, trustManagers.getTrustManagers(), null);
    return context;
  }

  /** Fails with a revoked node, so that no token is sent there. */
  Socket performHandshake(Socket socket) throws IOException {
    var tlsSocket = (SSLSocket) tlsContext.getSocketFactory().createSocket(socket, SERVER_NAME, socket.getPort(), true);
    SSLParameters parameters = tlsSocket.getSSLParameters();
    parameters.setProtocols(new String[] {"TLSv1.3"});
    parameters.setEndpointIdentificationAlgorithm("HTTPS");
    tlsSocket.setSSLParameters(parameters);
    tlsSocket.startHandshake();
    var certificate = (X509Certificate) tlsSocket.getSession().getPeerCertificates()[0];
    if (revokedSerialNumbers.contains(certificate.getSerialNumber())
        || revokedRanges.stream().anyMatch(range -> range.containsCertificate(certificate))) {
      throw new SSLPeerUnverifiedException(
          "the certificate of " + certificate.getSubjectX500Principal() + " is revoked");
    }
    return tlsSocket;
  }
}
