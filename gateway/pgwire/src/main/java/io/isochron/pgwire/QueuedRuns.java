package io.isochron.pgwire;

import io.isochron.core.batch.Vector;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;

/**
 * The runs of one statement that have arrived one after another, each bound to the unnamed portal
 * and executed whole. Looking at them takes no message from the queue.
 *
 * @param parameters a vector for each, with a row for each run
 * @param formats of each run's result
 * @param messages how many they take after the first Bind
 */
record QueuedRuns(Vector[] parameters, List<FormatCodes> formats, int messages) {
  private static final byte[] UNNAMED_PORTAL = {'P', 0};

  int count() {
    return formats.size();
  }

  /** Whether another Bind comes before anything that would end a batch. */
  static boolean mayFollow(Iterator<Object> later) {
    while (later.hasNext() && later.next() instanceof Message message) {
      if ("DEHP".indexOf(message.type()) < 0) {
        return message.type() == 'B';
      }
    }
    return false;
  }

  /**
   * Finds so many at most. They end before any whose messages would be refused.
   *
   * @param name the statement's, which the first Bind has given
   */
  static QueuedRuns find(
      ParsedStatement statement,
      String name,
      Message bind,
      Iterator<Object> later,
      int most,
      Session session) {
    Vector[] values =
        statement.prepared().parameterTypes().stream()
            .map(type -> type.newVector(16))
            .toArray(Vector[]::new);
    List<FormatCodes> formats = new ArrayList<>();
    int messages = 0;
    Message bound = bind;
    for (int seen = 1; formats.size() < most && later.hasNext(); seen++) {
      if (!(later.next() instanceof Message message)) {
        break;
      }
      char type = message.type();
      if (bound == null && type == 'B') {
        bound = message;
      } else if (bound != null && type == 'E' && isWhole(message.body(), statement)) {
        FormatCodes codes = statement.append(bound, name, session, values);
        if (codes == null) {
          break;
        }
        formats.add(codes);
        messages = seen;
        bound = null;
      } else if (!(type == 'H'
          || bound != null && type == 'D' && Arrays.equals(message.body(), UNNAMED_PORTAL)
          || bound == null && type == 'P' && statement.isMadeAgainBy(message))) {
        break;
      }
    }
    Arrays.setAll(values, i -> first(values[i], formats.size()));
    return new QueuedRuns(values, formats, messages);
  }

  /** Whether an Execute is of the unnamed portal, and cannot leave it suspended. */
  private static boolean isWhole(byte[] execute, ParsedStatement statement) {
    return execute.length == 1 + Integer.BYTES
        && execute[0] == 0
        && (statement.prepared().columns() == null
            || Arrays.equals(execute, new byte[1 + Integer.BYTES]));
  }

  /** A run that is left out may have added some of its values. */
  private static Vector first(Vector values, int count) {
    if (values.size() == count) {
      return values;
    }
    Vector kept = values.emptyLike(count);
    kept.appendRange(values, 0, count);
    return kept;
  }
}
