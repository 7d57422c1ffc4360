package io.isochron.torture.history;

import java.io.IOException;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;

/** The events of one run, and its clock. Thread-safe. */
public final class History {
  private final long origin = System.nanoTime();
  private final Queue<Event> events = new ConcurrentLinkedQueue<>();

  public long now() {
    return System.nanoTime() - origin;
  }

  public Event.Span since(long began) {
    return new Event.Span(began, now());
  }

  public void add(Event event) {
    events.add(event);
  }

  public List<Event> events() {
    return List.copyOf(events);
  }

  /** Writes one event a line, in the order in which they ended. */
  public void write(Path file) throws IOException {
    try (Writer out = Files.newBufferedWriter(file)) {
      for (Event event : events) {
        out.append(event.toString().replace('\n', ' ')).append('\n');
      }
    }
  }
}
