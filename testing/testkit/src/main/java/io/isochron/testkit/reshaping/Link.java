package io.isochron.testkit.reshaping;

import java.time.Duration;
import java.util.List;

/** One client's way to a real or a simulated cluster. It connects when it is first used. */
public interface Link {
  /** An error of the server, or a lost connection. */
  final class Refused extends RuntimeException {
    public static final String LOST = "08006";
    private static final long serialVersionUID = 1;

    public final String state;

    public Refused(String state, String sql, Throwable cause) {
      super("%s got %s: %s".formatted(sql, state, cause.getMessage()), cause);
      this.state = state;
    }
  }

  /** The last rows of some statements, with tabs between their values. Throws {@link Refused}. */
  List<String> run(String sql);

  /**
   * Sends all the runs of a change before it reads any answer, and returns their counts of rows.
   * Throws {@link Refused}.
   *
   * @param sql has a {@code ?} for each of a run's values
   */
  List<Integer> batch(String sql, List<List<Long>> runs);

  /** Ends the session. The next statement begins another. */
  void disconnect();

  void rest(Duration time);
}
