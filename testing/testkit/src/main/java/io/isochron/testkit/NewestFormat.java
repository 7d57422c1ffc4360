package io.isochron.testkit;

import io.isochron.core.bytes.Format;
import org.junit.platform.launcher.LauncherSession;
import org.junit.platform.launcher.LauncherSessionListener;

/**
 * Has every test JVM write the newest format from its start, as the nodes of a new cluster do. A
 * process has one version, so a cluster of an older one must be driven from other processes.
 */
public final class NewestFormat implements LauncherSessionListener {
  @Override
  public void launcherSessionOpened(LauncherSession session) {
    Format.adopt(Format.CURRENT, "a test");
  }
}
