package io.isochron.cli;

import io.isochron.client.Sql;
import io.isochron.client.wire.LoginWarmUp;
import io.isochron.core.error.IsochronException;
import io.isochron.core.error.SqlState;
import java.sql.SQLException;
import java.util.List;

/** The command line. It exits with 0, with 1 for a failure, and with 3 for an unknown outcome. */
public final class Main {
  static final int FAILED = 1;
  private static final int UNKNOWN = 3;

  private Main() {}

  public static void main(String[] args) {
    UrlPasswords.hideOnStandardError(args);
    try {
      Arguments.requireIntact(args);
    } catch (IsochronException e) {
      System.exit(report(e));
    }
    boolean isLoad = args.length > 0 && args[0].equals(LoadCommand.NAME);
    System.exit(isLoad ? load(List.of(args).subList(1, args.length)) : Commands.execute(args));
  }

  private static int load(List<String> arguments) {
    try {
      LoginWarmUp.start();
      new LoadCommand(arguments).run();
      return 0;
    } catch (SQLException | IsochronException e) {
      return report(e);
    }
  }

  /** Tells the user of an expected failure, and returns the exit code for it. */
  static int report(Exception failure) {
    if (failure instanceof SQLException e) {
      tell(Sql.describe(e));
      return SqlState.OUTCOME_UNKNOWN.code().equals(e.getSQLState()) ? UNKNOWN : FAILED;
    }
    tell(failure instanceof IsochronException e ? e.getMessage() : failure.toString());
    return FAILED;
  }

  static void tell(String message) {
    System.err.println("isochron: " + message);
  }
}
