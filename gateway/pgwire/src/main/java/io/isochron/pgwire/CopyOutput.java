package io.isochron.pgwire;

import io.isochron.core.bytes.ByteSink;
import java.util.function.Consumer;

/** Where the data of a COPY TO STDOUT goes. It waits when the client reads slowly. */
public final class CopyOutput {
  private final Outflow outflow;
  private final ByteSink ahead = new ByteSink();

  CopyOutput(Outflow outflow) {
    this.outflow = outflow;
  }

  /** Writes a header that goes out in the next message, as clients expect of the binary one. */
  public void writeAhead(Consumer<ByteSink> part) {
    part.accept(ahead);
  }

  /** Sends a header or a trailer, unless it turns out to be empty. */
  public void write(Consumer<ByteSink> part) {
    ByteSink bytes = new ByteSink();
    part.accept(bytes);
    if (bytes.size() > 0) {
      beginRow().write(bytes.array(), 0, bytes.size());
      endRow();
    }
  }

  /** Starts a message. Clients expect one row in each, which goes to the sink that is returned. */
  public ByteSink beginRow() {
    ByteSink message = outflow.replies().beginCopyData();
    if (ahead.size() > 0) {
      message.write(ahead.array(), 0, ahead.size());
      ahead.truncate(0);
    }
    return message;
  }

  public void endRow() {
    outflow.replies().end();
    outflow.sendIfFull();
  }
}
