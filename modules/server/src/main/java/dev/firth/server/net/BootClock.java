package dev.firth.server.net;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.util.concurrent.TimeUnit;

/**
 * A monotonic clock that goes on while a Linux machine is suspended. {@link System#nanoTime} stands
 * still then, so a node would wake without knowing that it had paused, and behind its peers' time.
 */
final class BootClock {
  private static final boolean LINUX = System.getProperty("os.name").equals("Linux");

  private BootClock() {}

  static long nowNs() {
    return LINUX ? Linux.nowNs() : System.nanoTime();
  }

  private static final class Linux {
    private static final int CLOCK_BOOTTIME = 7;
    private static final ThreadLocal<MemorySegment> TIMESPEC =
        ThreadLocal.withInitial(() -> Arena.ofAuto().allocate(JAVA_LONG, 2));

    @SuppressWarnings("restricted")
    private static final MethodHandle CLOCK_GETTIME =
        Linker.nativeLinker()
            .downcallHandle(
                Linker.nativeLinker().defaultLookup().findOrThrow("clock_gettime"),
                FunctionDescriptor.ofVoid(JAVA_INT, JAVA_LONG),
                Linker.Option.critical(false));

    static long nowNs() {
      MemorySegment timespec = TIMESPEC.get();
      try {
        CLOCK_GETTIME.invokeExact(CLOCK_BOOTTIME, timespec.address());
      } catch (Throwable e) {
        throw new IllegalStateException("The clock cannot be read", e);
      }
      return TimeUnit.SECONDS.toNanos(timespec.getAtIndex(JAVA_LONG, 0))
          + timespec.getAtIndex(JAVA_LONG, 1);
    }
  }
}
