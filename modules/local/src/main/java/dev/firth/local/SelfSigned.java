package dev.firth.local;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;

/** A certificate for the loopback address, and its key, as PEM files. */
public record SelfSigned(Path certificate, Path key) {
  private static final String ALIAS = "node";

  /** It guards nothing: the key lies beside the key store, in a folder that is the caller's own. */
  private static final String PASSWORD = "throwaway";

  private static final String KEYTOOL_WORDS =
      "-genkeypair -keyalg EC -groupname secp256r1 -validity 30 -dname CN=firth -ext san=ip:127.0.0.1";

  /** Makes a new one in a folder that only this user can read. */
  public static SelfSigned in(Path dir) throws IOException, InterruptedException {
    Path file = dir.resolve("tls.p12");
    generate(file);
    try {
      KeyStore keys = KeyStore.getInstance(file.toFile(), PASSWORD.toCharArray());
      byte[] key = keys.getKey(ALIAS, PASSWORD.toCharArray()).getEncoded();
      return new SelfSigned(
          writePem(dir.resolve("tls.crt"), "CERTIFICATE", keys.getCertificate(ALIAS).getEncoded()),
          writePem(dir.resolve("tls.key"), "PRIVATE KEY", key));
    } catch (GeneralSecurityException e) {
      throw new IOException("Could not read " + file, e);
    }
  }

  /** The JDK has a tool that signs certificates, but no class. */
  private static void generate(Path file) throws IOException, InterruptedException {
    List<String> command = new ArrayList<>();
    command.add(Path.of(System.getProperty("java.home"), "bin", "keytool").toString());
    command.addAll(List.of(KEYTOOL_WORDS.split(" ")));
    command.addAll(List.of("-alias", ALIAS, "-storepass", PASSWORD, "-keystore", file.toString()));
    Process keytool = new ProcessBuilder(command).redirectErrorStream(true).start();
    String said = new String(keytool.getInputStream().readAllBytes(), UTF_8);
    if (keytool.waitFor() != 0) {
      throw new IOException("keytool failed: " + said);
    }
  }

  private static Path writePem(Path file, String label, byte[] der) throws IOException {
    String body = Base64.getMimeEncoder(64, new byte[] {'\n'}).encodeToString(der);
    return Files.writeString(
        file, "-----BEGIN " + label + "-----\n" + body + "\n-----END " + label + "-----\n");
  }
}
