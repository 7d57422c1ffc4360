package io.isochron.core.run;

import java.io.IOException;
import java.io.InputStream;
import java.util.Optional;

/**
 * Takes starved threads out of the idle class while this process cannot. A safepoint stops every
 * Java thread until the starved ones have reached it, which can take many seconds, so the guard is
 * a process of its own. It ends with this one. One thread at a time.
 */
final class StallGuard implements AutoCloseable {
  /** In a thread's {@code stat}, after its name, come its state and 38 fields later its class. */
  private static final String SCRIPT =
      """
      chrt -R -o -p 0 $$ && echo || exit
      patience=0.7
      while true; do
        read -r -t $patience && patience=0.7 && continue
        (($? > 128)) || exit
        patience=0.1
        for task in /proc/$PPID/task/*; do
          read -r stat <$task/stat || continue
          fields=(${stat##*)})
          [[ ${fields[0]}${fields[38]} != R5 ]] || { chrt -R -o -p 0 ${task##*/} && echo; }
        done
      done
      """;

  private final Process process;

  private StallGuard(Process process) {
    this.process = process;
  }

  /** Empty where there is no {@code bash} or {@code chrt}. */
  static Optional<StallGuard> start() {
    try {
      Process process =
          new ProcessBuilder("bash", "-c", SCRIPT)
              .redirectError(ProcessBuilder.Redirect.DISCARD)
              .start();
      return process.getInputStream().read() < 0
          ? Optional.empty()
          : Optional.of(new StallGuard(process));
    } catch (IOException noShell) {
      return Optional.empty();
    }
  }

  /**
   * Keeps it from acting for the next 0.7 s. False if it has moved a thread since the last call, or
   * has been killed.
   */
  boolean reassure() {
    try {
      process.getOutputStream().write('\n');
      process.getOutputStream().flush();
      InputStream moves = process.getInputStream();
      return moves.readNBytes(moves.available()).length == 0;
    } catch (IOException killed) {
      return false;
    }
  }

  @Override
  public void close() {
    process.destroy();
  }
}
