package io.isochron.feeds.follow;

import io.isochron.core.error.IsochronException;
import io.isochron.core.error.SqlState;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.util.Arrays;
import java.util.List;

/** Writes a line for each event. It cannot take one back, so a crash may repeat some. */
public final class LineOutlet implements Outlet {
  private final OutputStream out;

  public LineOutlet(OutputStream out) {
    this.out = new BufferedOutputStream(out, 1 << 16);
  }

  @Override
  public long open(Registration consumer) {
    return consumer.delta();
  }

  @Override
  public boolean isKeyed() {
    return false;
  }

  @Override
  public synchronized void send(List<Event> events) {
    try {
      for (Event event : events) {
        // One write for the whole line, so that the buffer never goes out with half of one.
        byte[] line = Arrays.copyOf(event.json(), event.json().length + 1);
        line[line.length - 1] = '\n';
        out.write(line);
      }
    } catch (IOException e) {
      throw failure(e);
    }
  }

  @Override
  public synchronized void commit(long delta) {
    try {
      out.flush();
    } catch (IOException e) {
      throw failure(e);
    }
  }

  private static IsochronException failure(IOException cause) {
    return SqlState.IO_ERROR.error("cannot write to standard output: " + cause.getMessage(), cause);
  }

  @Override
  public void close() {}
}
