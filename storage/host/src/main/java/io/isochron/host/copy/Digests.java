package io.isochron.host.copy;

import io.isochron.engine.Copy;
import io.isochron.engine.Scan;

/** Sums up a copy on this node as its peers do for a scrub. */
public interface Digests {
  byte[] of(Copy copy, Scan scan, long salt);
}
