package dev.firth.sim.world;

import dev.firth.runtime.Futures;
import dev.firth.wire.FirthException;
import java.io.PrintWriter;
import java.io.StringWriter;
import org.jspecify.annotations.Nullable;
import org.slf4j.ILoggerFactory;
import org.slf4j.IMarkerFactory;
import org.slf4j.Marker;
import org.slf4j.event.Level;
import org.slf4j.helpers.BasicMarkerFactory;
import org.slf4j.helpers.LegacyAbstractLogger;
import org.slf4j.helpers.MessageFormatter;
import org.slf4j.helpers.NOPMDCAdapter;
import org.slf4j.spi.MDCAdapter;
import org.slf4j.spi.SLF4JServiceProvider;

/**
 * Sends what the nodes log to their world's trace. Nodes log a bug's exception and carry on, so one
 * that is not a {@link FirthException} fails the run.
 */
public final class SimLogging implements SLF4JServiceProvider {
  private static final ThreadLocal<World> CURRENT = new ThreadLocal<>();

  static void enter(World world) {
    CURRENT.set(world);
  }

  static String stackTrace(Throwable error) {
    StringWriter text = new StringWriter();
    error.printStackTrace(new PrintWriter(text));
    return text.toString();
  }

  @Override
  public ILoggerFactory getLoggerFactory() {
    return name -> new WorldLogger(name.startsWith("dev.firth"));
  }

  @Override
  public IMarkerFactory getMarkerFactory() {
    return new BasicMarkerFactory();
  }

  @Override
  public MDCAdapter getMDCAdapter() {
    return new NOPMDCAdapter();
  }

  @Override
  public String getRequestedApiVersion() {
    return "2.0";
  }

  @Override
  public void initialize() {}

  private static final class WorldLogger extends LegacyAbstractLogger {
    private static final long serialVersionUID = 1L;

    private final boolean enabled;

    WorldLogger(boolean enabled) {
      this.enabled = enabled;
    }

    @Override
    protected void handleNormalizedLoggingCall(
        Level level, Marker marker, String pattern, Object[] values, @Nullable Throwable error) {
      World world = CURRENT.get();
      String text = MessageFormatter.basicArrayFormat(pattern, values);
      world.trace(() -> level + " " + text + (error == null ? "" : ": " + error));
      if (error != null && !(Futures.cause(error) instanceof FirthException)) {
        world.fail("no bug", text + ": " + stackTrace(error));
      } else if (text.contains("java.lang.") || text.contains("java.util.NoSuch")) {
        world.fail("no bug", text);
      } else if (text.contains("is corrupt")) {
        world.mark("a node reports corruption");
      }
    }

    @Override
    protected @Nullable String getFullyQualifiedCallerName() {
      return null;
    }

    @Override
    public boolean isTraceEnabled() {
      return false;
    }

    @Override
    public boolean isDebugEnabled() {
      return false;
    }

    @Override
    public boolean isInfoEnabled() {
      return enabled;
    }

    @Override
    public boolean isWarnEnabled() {
      return enabled;
    }

    @Override
    public boolean isErrorEnabled() {
      return enabled;
    }
  }
}
