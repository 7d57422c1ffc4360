package io.isochron.core.run;

/** {@link SharedWords} as their readers see them, which a simulation replaces. Thread-safe. */
public interface RisingWords {
  /** Words count from 0, and start as 0. */
  long get(int word);

  /** Whether the writer has neither died nor closed. One that is paused has not. */
  boolean hasWriter();

  /** The writing end. */
  interface Writer extends AutoCloseable {
    MemoryFile.Name name();

    /** Once this returns, every reader sees at least this value. */
    void raise(int word, long value);

    /** Once this returns, every reader sees that there is no writer. */
    @Override
    void close();
  }
}
