package dev.firth.standin.s3;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.firth.standin.bucket.S3Error;
import io.netty.handler.codec.http.HttpHeaders;
import java.time.Duration;
import java.time.Instant;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeParseException;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import software.amazon.awssdk.utils.http.SdkHttpUtils;

/**
 * Checks Signature Version 4. The store has one secret; an access key is a label that callers
 * choose, by which they are counted and faults are aimed.
 */
final class Authenticator {
  private static final Pattern AUTHORIZATION =
      Pattern.compile(
          "AWS4-HMAC-SHA256 Credential=([^/]{1,128})/(\\d{8}/[^/]{0,64}/s3/aws4_request),"
              + " ?SignedHeaders=([^,]+), ?Signature=(\\w{64})");
  private static final Pattern SPACES = Pattern.compile(" {2,}");
  private static final DateTimeFormatter TIME =
      DateTimeFormatter.ofPattern("uuuuMMdd'T'HHmmssX", Locale.ROOT);
  private static final Duration MAX_SKEW = Duration.ofMinutes(15);
  private static final int MAX_SCOPES = 64;

  private final byte[] secret;
  private final Map<String, byte[]> signingKeys = new ConcurrentHashMap<>();

  Authenticator(String secretKey) {
    secret = ("AWS4" + secretKey).getBytes(UTF_8);
  }

  Signature authenticate(Request request) {
    Matcher parts = AUTHORIZATION.matcher(request.http().headers().get("authorization", ""));
    String time = request.header("x-amz-date");
    if (!parts.matches() || time == null || request.header(Body.PAYLOAD_HASH) == null) {
      throw denied("The request needs a Signature Version 4 in its headers.");
    }
    String scope = parts.group(2);
    Signature signature = new Signature(parts.group(1), signingKey(scope), time, scope);
    signature.checkRequest(canonical(request, parts.group(3)), parts.group(4));
    checkTime(time);
    return signature;
  }

  private byte[] signingKey(String scope) {
    if (signingKeys.size() > MAX_SCOPES) {
      signingKeys.clear();
    }
    return signingKeys.computeIfAbsent(
        scope,
        _ -> {
          byte[] key = secret;
          for (String part : scope.split("/", -1)) {
            key = Hashes.hmac(key, part);
          }
          return key;
        });
  }

  private static String canonical(Request request, String signedHeaders) {
    HttpHeaders headers = request.http().headers();
    List<String> signed = List.of(signedHeaders.split(";", -1));
    for (String name : headers.names()) {
      if (name.regionMatches(true, 0, "x-amz-", 0, 6)
          && !signed.contains(name.toLowerCase(Locale.ROOT))) {
        throw denied("The header " + name + " is not signed.");
      }
    }
    StringBuilder text = new StringBuilder(512);
    text.append(request.http().method().name()).append('\n');
    text.append(SdkHttpUtils.urlEncodeIgnoreSlashes(request.path())).append('\n');
    text.append(canonicalQuery(request)).append('\n');
    for (String name : signed) {
      String value = String.join(",", headers.getAll(name));
      text.append(name).append(':');
      text.append(value.contains("  ") ? SPACES.matcher(value).replaceAll(" ") : value);
      text.append('\n');
    }
    text.append('\n').append(signedHeaders).append('\n');
    return text.append(request.header(Body.PAYLOAD_HASH)).toString();
  }

  private static String canonicalQuery(Request request) {
    List<String> pairs = new ArrayList<>();
    new TreeMap<>(request.query())
        .forEach(
            (name, values) ->
                values.forEach(
                    value ->
                        pairs.add(
                            SdkHttpUtils.urlEncode(name) + "=" + SdkHttpUtils.urlEncode(value))));
    return String.join("&", pairs);
  }

  private static void checkTime(String time) {
    try {
      Duration skew = Duration.between(TIME.parse(time, Instant::from), Instant.now());
      if (skew.abs().compareTo(MAX_SKEW) > 0) {
        throw new S3Error(403, "RequestTimeTooSkewed", "The request's time is 15 minutes off.");
      }
    } catch (DateTimeParseException e) {
      throw denied("x-amz-date is not a time.");
    }
  }

  private static S3Error denied(String message) {
    return new S3Error(403, "AccessDenied", message);
  }
}
