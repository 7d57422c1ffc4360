package io.isochron.pgvalues;

import java.util.function.Consumer;

/** Finds where one stream's rows end, in one format. */
interface RowCutter {
  /**
   * Passes on the whole rows in {@code bytes[0, size)}, and returns how many bytes it is done with.
   * The next call begins with the others.
   *
   * @param last whether the stream ends here
   */
  int cut(byte[] bytes, int size, boolean last, Consumer<Segment> sink);

  /** The first line that has not been passed on. */
  long nextLine();
}
