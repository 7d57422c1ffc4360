package io.isochron.core.batch;

import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Merges streams that are each in key order. Equal keys come in the order of their streams. */
public final class KeyMerge implements BatchCursor {
  private static final BytesVector NO_KEYS = new BytesVector(0);
  private static final Batch NO_ROWS = new Batch(0, new int[0], new Vector[0]);

  /**
   * An input that has won so often in a row is likely to go on, as a large run among small ones.
   */
  private static final int STREAK = 8;

  /** What becomes of rows with equal keys. */
  private enum Ties {
    BY_INPUT,
    BY_SYS_FROM,
    LAST_ONLY
  }

  private final List<BatchCursor> inputs;
  private final Ties ties;

  // The batch that each input has reached. An input that has ended has NO_KEYS.
  private final Batch[] batches;
  private final BytesVector[] keys;
  private final long[] rowBytes;
  private final int[] positions;
  private final long[][] sysFroms;

  /** The first eight bytes of each of its keys, as numbers that sort signed. */
  private final long[][] prefixes;

  // A tournament of the inputs: each match's loser and its prefix, with the overall winner at 0.
  private final int[] losers;
  private final long[] loserPrefixes;

  private final Interleaving output = new Interleaving();

  /** Each input's batch's number in the output, or -1. */
  private final int[] sourceOfInput;

  private boolean started;

  private KeyMerge(List<BatchCursor> inputs, Ties ties) {
    this.inputs = inputs;
    this.ties = ties;
    int count = inputs.size();
    batches = new Batch[count];
    keys = new BytesVector[count];
    rowBytes = new long[count];
    positions = new int[count];
    sysFroms = new long[count][];
    prefixes = new long[count][1];
    losers = new int[count];
    loserPrefixes = new long[count];
    sourceOfInput = new int[count];
  }

  /** Every row of every input. Closing it closes the inputs. */
  public static BatchCursor all(List<BatchCursor> inputs) {
    return of(inputs, Ties.BY_INPUT);
  }

  /** As {@link #all}, but the inputs and the result are in order of key and then of SYS_FROM. */
  public static BatchCursor versions(List<BatchCursor> inputs) {
    return of(inputs, Ties.BY_SYS_FROM);
  }

  /** For each key, the row of the last input that has it. No input may have a key twice. */
  public static BatchCursor lastOfEachKey(List<BatchCursor> inputs) {
    return of(inputs, Ties.LAST_ONLY);
  }

  private static BatchCursor of(List<BatchCursor> inputs, Ties ties) {
    return switch (inputs.size()) {
      case 0 -> () -> null;
      case 1 -> inputs.getFirst();
      default -> new KeyMerge(inputs, ties);
    };
  }

  @Override
  public @Nullable Batch next() {
    return next(null);
  }

  @Override
  public @Nullable Batch next(@Nullable Batch spent) {
    if (!started) {
      started = true;
      for (int input = 0; input < keys.length; input++) {
        load(input);
      }
      losers[0] = playFrom(1);
      loserPrefixes[0] = prefix(losers[0]);
    }
    Arrays.fill(sourceOfInput, -1);
    long bytes = 0;
    int streak = 0;
    while (output.rows() < Batch.ROWS && bytes < Batch.BYTES && !hasEnded(losers[0])) {
      int input = losers[0];
      BytesVector pickedKeys = keys[input];
      if (sourceOfInput[input] < 0) {
        sourceOfInput[input] = output.addSource(batches[input], positions[input]);
      }
      int source = sourceOfInput[input];
      if (streak == STREAK) {
        streak = 0;
        bytes += rowBytes[input] * pickUnrivalled(input, Batch.BYTES - bytes);
      }
      long prefix = prefix(input);
      int row = positions[input];
      bytes += rowBytes[input];
      advance(input);
      int next = losers[0];
      streak = next == input ? streak + 1 : 0;
      boolean superseded =
          loserPrefixes[0] == prefix
              && ties == Ties.LAST_ONLY
              && !hasEnded(next)
              && pickedKeys.compare(row, keys[next], positions[next]) == 0;
      if (!superseded) {
        output.pick(source, row);
      }
    }
    Batch batch = output.take(spent);
    return batch.rows() > 0 ? batch : hasEnded(losers[0]) ? null : next();
  }

  /**
   * Picks the winner's rows that come before those of all other inputs, but for the last, with
   * which it still leads. Returns how many it picked.
   */
  private int pickUnrivalled(int input, long bytesLeft) {
    long rival = Long.MAX_VALUE;
    for (int match = (input + keys.length) >> 1; match > 0; match >>= 1) {
      rival = Math.min(rival, loserPrefixes[match]);
    }
    long[] words = prefixes[input];
    int first = positions[input];
    long room = Math.min(Batch.ROWS - output.rows(), bytesLeft / (rowBytes[input] + 1));
    int end = (int) Math.min(keys[input].size(), first + room);
    int last = first;
    while (last + 1 < end && words[last + 1] < rival) {
      last++;
    }
    output.pick(sourceOfInput[input], first, last);
    positions[input] = last;
    return last - first;
  }

  private void advance(int input) {
    if (++positions[input] == keys[input].size()) {
      load(input);
    }
    int winner = input;
    long prefix = prefix(input);
    for (int match = (input + keys.length) >> 1; match > 0; match >>= 1) {
      int rival = losers[match];
      long rivalPrefix = loserPrefixes[match];
      // Who wins is a coin toss, so the two swap places by a mask and not by a branch.
      long swap = rivalPrefix < prefix ? -1 : 0;
      if (rivalPrefix == prefix) {
        swap = winsTie(rival, winner) ? -1 : 0;
      }
      int inputBits = (rival ^ winner) & (int) swap;
      long prefixBits = (rivalPrefix ^ prefix) & swap;
      losers[match] = rival ^ inputBits;
      loserPrefixes[match] = rivalPrefix ^ prefixBits;
      winner ^= inputBits;
      prefix ^= prefixBits;
    }
    losers[0] = winner;
    loserPrefixes[0] = prefix;
  }

  private void load(int input) {
    Batch batch = inputs.get(input).next();
    positions[input] = 0;
    sourceOfInput[input] = -1;
    if (batch == null) {
      batches[input] = NO_ROWS;
      keys[input] = NO_KEYS;
      prefixes[input][0] = Long.MAX_VALUE;
      return;
    }
    batches[input] = batch;
    keys[input] = batch.keys();
    if (ties == Ties.BY_SYS_FROM) {
      sysFroms[input] = batch.longs(ColumnIds.SYS_FROM).values();
    }
    rowBytes[input] = batch.byteSize() / batch.rows();
    if (prefixes[input].length < batch.rows()) {
      prefixes[input] = new long[batch.rows()];
    }
    BytesVector loaded = keys[input];
    long[] words = prefixes[input];
    for (int row = 0; row < loaded.size(); row++) {
      words[row] = loaded.prefix(row) ^ Long.MIN_VALUE;
    }
  }

  /** Plays every match at and below this one, and returns the winner. */
  private int playFrom(int match) {
    if (match >= keys.length) {
      return match - keys.length;
    }
    int left = playFrom(2 * match);
    int right = playFrom(2 * match + 1);
    boolean leftWins =
        prefix(left) == prefix(right) ? winsTie(left, right) : prefix(left) < prefix(right);
    losers[match] = leftWins ? right : left;
    loserPrefixes[match] = prefix(losers[match]);
    return leftWins ? left : right;
  }

  private long prefix(int input) {
    return prefixes[input][positions[input]];
  }

  /** For two inputs with the same prefix. */
  private boolean winsTie(int one, int other) {
    if (hasEnded(one) || hasEnded(other)) {
      return !hasEnded(one);
    }
    int length = keys[one].length(positions[one]);
    int order =
        length <= Long.BYTES
            ? length - keys[other].length(positions[other])
            : keys[one].compare(positions[one], keys[other], positions[other]);
    if (order == 0 && ties == Ties.BY_SYS_FROM) {
      order = Long.compare(sysFroms[one][positions[one]], sysFroms[other][positions[other]]);
    }
    return order != 0 ? order < 0 : one < other;
  }

  private boolean hasEnded(int input) {
    return keys[input].size() == 0;
  }

  @Override
  public void close() {
    inputs.forEach(BatchCursor::close);
  }
}
