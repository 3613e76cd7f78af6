package dev.firth.server.auth;

import dev.firth.wire.ErrorCode;
import dev.firth.wire.FirthException;
import io.netty.util.NetUtil;
import java.net.InetAddress;
import org.jspecify.annotations.Nullable;

/** Decides, from a request's headers, who sent it. Safe for any thread. */
public final class Gate {
  private static final String BEARER = "Bearer ";

  private final @Nullable Policy policy;
  private final boolean onLoopback;
  private final Freshness freshness;
  private final VerifiedTokens verified = new VerifiedTokens();

  /** Without {@code tokens}, everyone but other sites' web pages may do everything. */
  public Gate(@Nullable Tokens tokens, boolean onLoopback) {
    this(tokens, onLoopback, Freshness.ALWAYS);
  }

  public Gate(@Nullable Tokens tokens, boolean onLoopback, Freshness freshness) {
    this.freshness = freshness;
    this.policy = tokens == null ? null : new Policy(tokens, freshness);
    this.onLoopback = onLoopback;
  }

  /** The memory of the tokens that it remembers. */
  public long cachedBytes() {
    return verified.bytes();
  }

  /** Null if there are no tokens. */
  public @Nullable Policy policy() {
    return policy;
  }

  /** The sender of this Authorization header. Throws {@link ErrorCode#UNAUTHENTICATED}. */
  public Caller identify(@Nullable String authorization) {
    if (policy == null) {
      return Caller.UNRESTRICTED;
    }
    if (authorization == null
        || !authorization.regionMatches(true, 0, BEARER, 0, BEARER.length())) {
      throw new FirthException(
          ErrorCode.UNAUTHENTICATED, "Send a token in the header 'Authorization: Bearer TOKEN'");
    }
    Caller caller = verified.find(authorization);
    if (caller == null) {
      caller = policy.verify(authorization.substring(BEARER.length()).strip());
      // A node makes a new token for each connection.
      caller = caller.isNode() ? caller : verified.remember(authorization, caller);
    }
    admit(caller);
    return caller;
  }

  public Freshness freshness() {
    return freshness;
  }

  /** Holds a caller against the rules that are in force now. */
  public void admit(Caller caller) {
    caller.requireValid();
    if (policy != null) {
      policy.requireNotHeld(caller);
    }
  }

  /**
   * Where there are no tokens, refuses what another site's page made a browser send. Such a request
   * names a foreign origin or, if the site has pointed its own name at 127.0.0.1, a foreign host.
   */
  public void refuseOtherSites(String host, @Nullable String origin) {
    if (policy != null) {
      return;
    }
    if (origin != null && !origin.equals("http://" + host) && !origin.equals("https://" + host)) {
      throw new FirthException(ErrorCode.FORBIDDEN, "Pages of other sites may not call this node");
    }
    if (onLoopback && !isLoopback(host)) {
      throw new FirthException(
          ErrorCode.FORBIDDEN, "Without tokens, this node answers only to localhost and 127.0.0.1");
    }
  }

  private static boolean isLoopback(String host) {
    int colon = host.lastIndexOf(':');
    String name = colon > host.lastIndexOf(']') ? host.substring(0, colon) : host;
    InetAddress literal = NetUtil.createInetAddressFromIpAddressString(name);
    return literal == null ? name.equalsIgnoreCase("localhost") : literal.isLoopbackAddress();
  }
}
