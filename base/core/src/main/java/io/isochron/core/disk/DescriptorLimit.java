package io.isochron.core.disk;

import com.sun.management.UnixOperatingSystemMXBean;
import java.lang.management.ManagementFactory;

/** How many files and sockets this process may have open. Asking loads many classes. */
public final class DescriptorLimit {
  private static final long ALL =
      ManagementFactory.getPlatformMXBean(UnixOperatingSystemMXBean.class)
          .getMaxFileDescriptorCount();

  private DescriptorLimit() {}

  /** So many sixteenths of them, but no more than are wanted. */
  public static int sixteenths(int share, int wanted) {
    return (int) Math.min(wanted, ALL / 16 * share);
  }

  /** For one port's connections that have shown no credential yet. */
  public static int forStrangers(int wanted) {
    return sixteenths(1, wanted);
  }
}
