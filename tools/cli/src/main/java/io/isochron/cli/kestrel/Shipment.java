package io.isochron.cli.kestrel;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.time.LocalDate;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** A shipment as one version wrote it. Route, customer and booking stay; the rest changes. */
record Shipment(long seed, long id, int version) {
  static final List<String> COLUMNS =
      List.of(
          "customer_id INTEGER",
          "origin VARCHAR(5)",
          "destination VARCHAR(5)",
          "status VARCHAR(12)",
          "weight_kg DECIMAL(10,3)",
          "charge DECIMAL(12,2)",
          "currency VARCHAR(3)",
          "booked_on DATE",
          "updated_at TIMESTAMP",
          "reference VARCHAR(24)");

  /** How many columns a sparse table has beyond those. */
  static final int EXTRAS = 140;

  private static final List<String> EXTRA_TYPES =
      List.of("INTEGER", "VARCHAR(12)", "DECIMAL(12,2)", "DATE");

  private static final byte[][] STATUSES =
      ascii(
          Stream.of(
              "BOOKED", "LOADED", "IN_TRANSIT", "AT_CUSTOMS", "DELIVERED", "INVOICED", "RETURNED"));
  private static final byte[][] CURRENCIES =
      ascii(Stream.of("USD", "USD", "USD", "EUR", "EUR", "GBP", "JPY", "CNY"));
  private static final List<String> COUNTRIES =
      List.of("US", "CN", "DE", "NL", "GB", "JP", "BR", "IN", "SG", "AU", "ZA", "MX");
  private static final byte[][] PORTS = ascii(IntStream.range(0, 500).mapToObj(Shipment::port));

  private static final int BOOKING_DAYS = 3650;
  private static final int BOOKINGS_PER_DAY = 100_000;
  private static final int TRAVEL_DAYS = 45;
  private static final byte[][] DAYS =
      ascii(
          IntStream.range(0, BOOKING_DAYS + TRAVEL_DAYS)
              .mapToObj(day -> LocalDate.of(2024, 1, 1).plusDays(day).toString()));

  private static final String SYMBOLS = "0123456789ABCDEFGHJKLMNPQRSTUVWX";

  private static byte[][] ascii(Stream<String> texts) {
    return texts.map(text -> text.getBytes(US_ASCII)).toArray(byte[][]::new);
  }

  static String extraColumn(int extra) {
    return "extra_" + extra + " " + EXTRA_TYPES.get(extra % EXTRA_TYPES.size());
  }

  private static String port(int number) {
    StringBuilder code = new StringBuilder(COUNTRIES.get(number % COUNTRIES.size()));
    for (int letter = 0; letter < 3; letter++) {
      code.append((char) ('A' + Dice.roll(0, number, letter) % 26));
    }
    return code.toString();
  }

  private long lasting(int what) {
    return Dice.roll(seed, id, -1 - what);
  }

  private long changing(int what) {
    return Dice.roll(seed, id, 8L * version + what);
  }

  /** A number below {@code limit}, with small ones far likelier. */
  private static int skewed(long roll, int limit) {
    double share = (roll >>> 10) * 0x1p-53;
    return (int) (share * share * share * limit);
  }

  private long grams() {
    return 100L + skewed(changing(0), 30_000_000);
  }

  private long cents() {
    return 500L + skewed(changing(1), 4_000_000);
  }

  /** The length of the reference, or 0 where it is NULL. */
  private int referenceLength() {
    long roll = lasting(0);
    return roll % 10 == 0 ? 0 : 10 + (int) (roll / 10 % 15);
  }

  Totals totals(Width width) {
    return new Totals(1, cents(), grams(), width == Width.NARROW || referenceLength() == 0 ? 0 : 1);
  }

  /** Appends the values as CSV, each after a comma and exactly as the database prints it. */
  void appendValues(Width width, Csv out) {
    if (width == Width.NARROW) {
      appendState(out);
      return;
    }
    out.symbol(',').number(1 + skewed(lasting(1), 2_000_000));
    out.symbol(',').text(PORTS[skewed(lasting(2), PORTS.length)]);
    out.symbol(',').text(PORTS[skewed(lasting(3), PORTS.length)]);
    appendState(out);
    out.symbol(',').text(CURRENCIES[(int) (lasting(4) % CURRENCIES.length)]);
    appendTimes(out);
    out.symbol(',');
    long bits = 0;
    for (int i = referenceLength(); i > 0; i--, bits >>>= 5) {
      bits = bits < SYMBOLS.length() ? lasting(5 + i) : bits;
      out.symbol(SYMBOLS.charAt((int) (bits % SYMBOLS.length())));
    }
    if (width == Width.SPARSE) {
      appendExtras(out);
    }
  }

  private void appendState(Csv out) {
    long grams = grams();
    out.symbol(',').text(STATUSES[(int) (changing(3) % STATUSES.length)]);
    out.symbol(',').number(grams / 1000).symbol('.').digits(grams, 3);
    appendMoney(cents(), out.symbol(','));
  }

  private static void appendMoney(long cents, Csv out) {
    out.number(cents / 100).symbol('.').digits(cents, 2);
  }

  private void appendTimes(Csv out) {
    int booked = (int) (id / BOOKINGS_PER_DAY % BOOKING_DAYS);
    long second = changing(2) % 86_400;
    out.symbol(',').text(DAYS[booked]);
    out.symbol(',').text(DAYS[booked + (int) (changing(4) % TRAVEL_DAYS)]);
    out.symbol(' ').digits(second / 3600, 2);
    out.symbol(':').digits(second / 60 % 60, 2);
    out.symbol(':').digits(second % 60, 2);
  }

  private void appendExtras(Csv out) {
    long start = changing(5);
    for (int extra = 0; extra < EXTRAS; extra++) {
      out.symbol(',');
      long roll = Dice.mix(start + extra);
      if (roll >>> 60 == 0) {
        switch (extra % EXTRA_TYPES.size()) {
          case 0 -> out.number(roll % 100_000);
          case 1 -> out.hex(roll, 10);
          case 2 -> appendMoney(roll % 1_000_000, out);
          default -> out.text(DAYS[(int) (roll % DAYS.length)]);
        }
      }
    }
  }
}
