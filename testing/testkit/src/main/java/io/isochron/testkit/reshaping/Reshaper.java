package io.isochron.testkit.reshaping;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.random.RandomGenerator;

/** One client. Several of them work on the same few names, and so wait for each other's locks. */
public final class Reshaper {
  /** What faults can cause, and what a statement that is drawn blindly can run into. */
  private static final Set<String> EXPECTED =
      Set.of(
          Link.Refused.LOST,
          "0A000",
          "22023",
          "25001",
          "2BP01",
          "40001",
          "40003",
          "40P01",
          "42710",
          "42P01",
          "42P07",
          "55000",
          "55P03",
          "58030",
          "72000");

  private final Logbook book;
  private final Link link;
  private final RandomGenerator random;
  private final int number;
  private final LimitedRole limited;
  private int labels;

  public Reshaper(Logbook book, Link link, RandomGenerator random, int number) {
    this.book = book;
    this.link = link;
    this.random = random;
    this.number = number;
    limited = new LimitedRole(link, number);
  }

  /** Throws {@link IllegalStateException} if it sees a promise broken. */
  public void turn() {
    try {
      link.run(
          "SET lock_timeout = '%dms'; SET own_changes = 'visible'"
              .formatted(random.nextInt(50, 900)));
      switch (random.nextInt(16)) {
        case 0 -> useTemporaryTable();
        case 1, 2 -> book.readings.add(Reading.of(link, anyName(), book.anyDelta(random)));
        case 3 -> {
          long one = book.anyDelta(random);
          long other = book.anyDelta(random);
          book.pastReadings.add(
              PastReading.of(link, anyName(), Math.min(one, other), Math.max(one, other)));
        }
        case 4 -> limited.change();
        default -> write();
      }
    } catch (Link.Refused e) {
      if (!EXPECTED.contains(e.state)) {
        throw new IllegalStateException(e.getMessage(), e);
      }
      link.disconnect();
    }
    rest();
  }

  private void write() {
    List<String> living =
        link.run(
            "SELECT replace(table_schema || '.', 'public.', '') || table_name FROM information_schema.tables WHERE table_schema IN ('public', 'aside')");
    Steps steps = new Steps(random, () -> book.anyDelta(random), living);
    String label = Logbook.LABEL + number + "." + labels++;
    link.run(
        "SET label = '%1$s'; SET application_name = '%1$s'; SET ROLE %2$s"
            .formatted(label, Logbook.takesRole(label) ? Logbook.ROLE : "NONE"));
    List<Step> first = steps.next();
    if (first.size() == 1 && first.getFirst().makesDelta() && random.nextBoolean()) {
      book.sent.put(label, List.of(new Logbook.Done(first.getFirst(), List.of())));
      link.run(first.getFirst().sql());
    } else {
      link.run("BEGIN");
      List<Logbook.Done> done = new ArrayList<>(run(first));
      goOn(steps, done);
      // Only a delta says where in the order a transaction belongs.
      if (!done.stream().allMatch(it -> it.step().makesDelta())) {
        link.run("UPSERT INTO aside.marks VALUES (%d, %d)".formatted(number, labels));
      }
      book.sent.put(label, done);
      link.run("COMMIT");
    }
    book.acknowledged.add(label);
    link.run("RESET label");
    link.run("SELECT delta FROM sys.deltas WHERE label = '%s'".formatted(label))
        .forEach(it -> book.deltas.add(Long.valueOf(it)));
  }

  private void goOn(Steps steps, List<Logbook.Done> done) {
    do {
      Step opposite = done.getLast().step().opposite();
      if (opposite != null && random.nextBoolean()) {
        runAndTakeBack(List.of(opposite));
      } else if (random.nextInt(4) == 0) {
        runAndTakeBack(steps.next());
      } else if (random.nextBoolean()) {
        done.addAll(run(steps.next()));
      }
    } while (random.nextInt(3) == 0);
  }

  private void runAndTakeBack(List<Step> steps) {
    link.run("SAVEPOINT s");
    try {
      var _ = run(steps);
    } catch (Link.Refused e) {
      if (!EXPECTED.contains(e.state) || e.state.equals(Link.Refused.LOST)) {
        throw e;
      }
    }
    rest();
    link.run("ROLLBACK TO s");
  }

  private List<Logbook.Done> run(List<Step> steps) {
    List<Logbook.Done> done = new ArrayList<>();
    for (Step step : steps) {
      done.add(new Logbook.Done(step, link.run(step.sql())));
      rest();
    }
    return done;
  }

  /** It hides a table of the others, whose model shows any statement that reaches that instead. */
  private void useTemporaryTable() {
    String name = Steps.NAMES.getFirst();
    boolean keepsRows = random.nextInt(3) > 0;
    link.run(
        "CREATE TEMP TABLE %s %s ON COMMIT %s ROWS"
            .formatted(name, Steps.COLUMNS, keepsRows ? "PRESERVE" : "DELETE"));
    Lives own = new Lives();
    own.create(name);
    Steps steps = new Steps(random, () -> 0, List.of(name));
    for (int i = 0; i < 2; i++) {
      link.run("BEGIN");
      Step passing =
          Step.of("CREATE TEMP TABLE passing %s ON COMMIT DROP".formatted(Steps.COLUMNS));
      runBeside(
          own, List.of(steps.upsert(name), random.nextBoolean() ? passing : steps.rebuild(name)));
      if (random.nextBoolean()) {
        runAndTakeBack(List.of(steps.rebuild(name)));
      }
      link.run("COMMIT");
      if (!keepsRows) {
        own.rows(name).clear();
      }
      runBeside(own, List.of(Steps.read(name)));
    }
    link.run("DROP TABLE " + name);
  }

  private void runBeside(Lives model, List<Step> steps) {
    run(steps).forEach(it -> it.step().effect().accept(model, it.answer()));
  }

  private String anyName() {
    return Steps.NAMES.get(random.nextInt(Steps.NAMES.size()));
  }

  private void rest() {
    link.rest(Duration.ofMillis(random.nextInt(random.nextInt(4) == 0 ? 200 : 10)));
  }
}
