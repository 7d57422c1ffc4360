package io.isochron.backup;

import io.isochron.client.Operator;
import java.util.List;

/** The sequences that a restore, a recovery or a failover has left in doubt. */
public final class StoppedSequences {
  private StoppedSequences() {}

  /** A line for each, which tells the operator what to do. It blocks. */
  public static List<String> warnings(Operator operator) {
    return Backup.latest(new RetryingCalls(operator)).sequences().inDoubt().stream()
        .map(
            "sequence \"%s\" is too narrow to skip the numbers that may have been lost; it gives none until you setval() it to the last one in use"
                ::formatted)
        .toList();
  }
}
