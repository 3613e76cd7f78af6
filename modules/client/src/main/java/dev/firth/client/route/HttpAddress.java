package dev.firth.client.route;

import java.net.InetAddress;
import java.net.URI;
import java.net.URISyntaxException;
import java.net.UnknownHostException;
import java.net.http.HttpClient;
import java.util.List;
import javax.net.ssl.SNIHostName;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLParameters;
import org.jspecify.annotations.Nullable;

/**
 * An address of a node's name other than the first, which is the only one that the JDK's client
 * dials. The URL has the address in place of the name, and TLS still verifies the name.
 *
 * @param place its place among the name's addresses
 */
public record HttpAddress(int place, String url, HttpClient http) {
  public static HttpClient.Builder newClient(SSLContext tls) {
    return HttpClient.newBuilder()
        .version(HttpClient.Version.HTTP_1_1)
        .proxy(HttpClient.Builder.NO_PROXY)
        .sslContext(tls);
  }

  /** The address after the one that failed. Null stands for the first, which follows the last. */
  static @Nullable HttpAddress after(@Nullable HttpAddress failed, URI node, HttpClient usual) {
    int place = failed == null ? 1 : failed.place() + 1;
    try {
      InetAddress[] all = InetAddress.getAllByName(node.getHost());
      if (place >= all.length) {
        return null;
      }
      String host = all[place].getHostAddress();
      URI url = new URI(node.getScheme(), null, host, node.getPort(), node.getPath(), null, null);
      return new HttpAddress(
          place, url.toString(), failed == null ? naming(node, usual) : failed.http());
    } catch (UnknownHostException | URISyntaxException e) {
      return null;
    }
  }

  private static HttpClient naming(URI node, HttpClient usual) {
    if (!"https".equals(node.getScheme())) {
      return usual;
    }
    SSLParameters parameters = usual.sslParameters();
    parameters.setServerNames(List.of(new SNIHostName(node.getHost())));
    return newClient(usual.sslContext()).sslParameters(parameters).build();
  }
}
