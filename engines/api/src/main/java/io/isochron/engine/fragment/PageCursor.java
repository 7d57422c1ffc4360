package io.isochron.engine.fragment;

import org.jspecify.annotations.Nullable;

/** A stream of pages. One thread at a time; not always the same one. */
public interface PageCursor extends AutoCloseable {
  /** The next page, or null from the end on. */
  @Nullable Page next();

  @Override
  void close();
}
