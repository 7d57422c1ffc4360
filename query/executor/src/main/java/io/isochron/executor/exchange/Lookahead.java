package io.isochron.executor.exchange;

import static java.util.Objects.requireNonNull;

import io.isochron.core.error.IsochronException;
import io.isochron.executor.rows.Cursors;
import io.isochron.executor.rows.Memory;
import io.isochron.executor.rows.RowCursor;
import io.isochron.executor.rows.RowErrors;
import io.isochron.executor.rows.Rows;
import java.util.List;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Parts that can be looked into before they are read, to see whether they are small. The answer
 * depends only on the rows, up to the first that fails; its error is raised when it is reached.
 */
public final class Lookahead implements Parts {
  private final Parts input;
  private final Task leader;
  private final ChunkStore store;
  private final Memory.Share spare;

  /** Pays for the parts that have been put aside, where {@link #spare} does not. */
  private final Memory.Share aside;

  private List<Part> parts = List.of();

  /** Whether the rows are so few that they are given as one part. */
  private boolean isFew;

  public Lookahead(Parts input, Task leader) {
    this.input = input;
    this.leader = leader;
    store = new ChunkStore(leader);
    spare = leader.buffers().share("reading ahead");
    aside = leader.memory().apart().share("reading ahead");
  }

  /** The same stream, in one part if it is light and proves short. */
  public static Parts joiningFew(Parts input, Task leader) {
    Lookahead ahead = new Lookahead(input, leader);
    return Parts.lazy(
            () -> {
              if (input.count() == 1 || !input.isLight()) {
                return input;
              }
              var _ = ahead.isAtMost(leader.sizes().fewRows(), leader.sizes().report());
              return ahead;
            })
        .onClose(ahead::close);
  }

  /** One part, and what has been read of it. */
  private final class Part {
    final int number;
    final Spool ahead = new Spool();
    volatile long rows;
    volatile long weight;
    volatile @Nullable IsochronException failure;
    boolean ended;
    @Nullable RowCursor rest;

    /** The task of its operators, if it may go from one reader to another. */
    Task.@Nullable Fork own;

    volatile Task reader = leader;

    Part(int number) {
      this.number = number;
    }

    RowCursor rest() {
      if (rest == null) {
        rest = input.open(number, own == null ? leader : own);
      }
      return rest;
    }

    void readAhead(long mostRows, long mostWeight) {
      try {
        while (!ended && isWithin(number, mostRows, mostWeight)) {
          reader.checkCancelled();
          Rows batch = rest().next();
          if (batch == null) {
            ended = true;
          } else {
            ahead.add(batch, store);
            rows = ahead.rows();
            weight = ahead.weight();
          }
        }
      } catch (IsochronException e) {
        if (!RowErrors.include(e)) {
          throw e;
        }
        failure = e;
        ended = true;
      }
      if (ended) {
        close();
      }
    }

    long heldBytes() {
      return own == null || ended ? 0 : own.memory().used() + own.buffers().used();
    }

    RowCursor open(Task task, boolean drains) {
      reader = task;
      RowCursor read = drains ? ahead.drain(task) : ahead.read(task);
      RowCursor all =
          () -> {
            Rows batch = read.next();
            if (batch == null && failure != null) {
              throw failure;
            }
            return batch != null || ended ? batch : rest().next();
          };
      return all.onClose(this::close);
    }

    void close() {
      if (rest != null) {
        rest.close();
      }
      if (own != null) {
        own.close();
      }
    }
  }

  /** Whether what is known of the stream up to the end of a part leaves the question open. */
  private boolean isWithin(int last, long mostRows, long mostWeight) {
    long rows = 0;
    long weight = 0;
    for (int i = 0; i <= last; i++) {
      Part part = parts.get(i);
      if (part.failure != null) {
        return false;
      }
      rows += part.rows;
      weight += part.weight;
    }
    return rows <= mostRows && weight <= mostWeight;
  }

  /**
   * Whether the whole stream has at most so many rows and so much weight. Only before it is read.
   */
  public boolean isAtMost(long mostRows, long mostWeight) {
    if (parts.isEmpty()) {
      parts = IntStream.range(0, input.count()).mapToObj(Part::new).toList();
      for (Part part : parts.size() == 1 || leader.threads() == 1 ? List.<Part>of() : parts) {
        part.own = leader.fork(() -> part.reader.checkCancelled(), true);
      }
    }
    if (input.isLight() || parts.size() == 1) {
      for (Part part : parts) {
        part.reader = leader;
        part.readAhead(mostRows, mostWeight);
      }
    } else if (!parts.stream().allMatch(part -> part.ended)) {
      leader.admit(Long.MAX_VALUE);
      Stage.run(
          leader,
          parts.size(),
          threads(),
          (number, task) -> {
            parts.get(number).reader = task;
            parts.get(number).readAhead(mostRows, mostWeight);
          });
      long held = parts.stream().mapToLong(Part::heldBytes).sum();
      spare.set(Math.min(spare.bytes(), held));
      aside.setPastLimit(held - spare.bytes());
    }
    boolean isSmall = rows() <= mostRows && weight() <= mostWeight;
    isFew |= isSmall && rows() <= leader.sizes().fewRows();
    return isSmall;
  }

  /** A part that is put aside keeps its memory, so all but one need some to spare. */
  private int threads() {
    int threads = 1;
    while (threads < leader.threads() && reserve(threads * leader.sizes().taskBytes())) {
      threads++;
    }
    return threads;
  }

  /** The rows that the parts are about to read may have filled the buffers. */
  private boolean reserve(long bytes) {
    return spare.trySet(bytes)
        || bytes <= leader.buffers().limit() / 2
            && aside.trySet(Math.max(aside.bytes(), bytes - spare.bytes()));
  }

  /** The rows that have been seen, before any that fails. */
  public long rows() {
    return sum(part -> part.rows);
  }

  public long weight() {
    return sum(part -> part.weight);
  }

  private long sum(ToLongFunction<Part> size) {
    long sum = 0;
    for (Part part : parts) {
      sum += size.applyAsLong(part);
      if (part.failure != null) {
        break;
      }
    }
    return sum;
  }

  /** Every row of a stream that has proved small. They can be read again. */
  public RowCursor peek() {
    return Cursors.concat(parts.stream().map(part -> part.open(leader, false)).toList());
  }

  @Override
  public int count() {
    return isFew ? 1 : input.count();
  }

  @Override
  public RowCursor open(int number, Task task) {
    if (isFew) {
      return Cursors.concat(parts.stream().map(part -> part.open(task, true)).toList());
    }
    Part part = parts.isEmpty() ? null : parts.get(number);
    boolean isUntouched = part == null || part.rest == null && !part.ended;
    return isUntouched ? input.open(number, task) : requireNonNull(part).open(task, true);
  }

  @Override
  public boolean isLight() {
    return isFew || input.isLight();
  }

  @Override
  public void close() {
    parts.forEach(Part::close);
    input.close();
    store.close();
    spare.close();
    aside.close();
  }
}
