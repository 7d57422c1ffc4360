package io.isochron.endtoend;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.apache.kafka.clients.producer.ProducerRecord;

/** Random transactions on a table (id, body), as a Debezium that is often killed sends them. */
final class ModelSource {
  /** The table's primary key. Only under a plain one does the source log no old values. */
  enum Key {
    PLAIN,
    DEFERRED,
    KEYLESS
  }

  private record Row(int id, int body) {
    String json() {
      return "{'id':%d,'body':%d}".formatted(id, body);
    }
  }

  private record Event(int id, String header, String members) {}

  private final String topic;
  private final Key key;
  private final Random random;
  private final List<Row> rows = new ArrayList<>();
  private final List<Event> log = new ArrayList<>();
  private final long began = System.currentTimeMillis();
  private final int[] offsets = new int[3];
  private final List<String> doubtful = new ArrayList<>();
  private int transaction;
  private int lsn;
  private int run;
  private long sent;

  ModelSource(String topic, Key key, Random random) {
    this.topic = topic;
    this.key = key;
    this.random = random;
  }

  List<String> rows() {
    return rows.stream().map(it -> it.id + "," + it.body).toList();
  }

  /**
   * The partition and offset of each keyless run's first event, if the run before ended with it.
   */
  List<String> doubtful() {
    return doubtful;
  }

  List<ProducerRecord<String, String>> work(int transactions) {
    List<ProducerRecord<String, String>> records = new ArrayList<>();
    for (int done = 0; done < transactions; done++) {
      int from = log.size();
      transact();
      records.addAll(sendFrom(from));
      if (random.nextInt(6) == 0) {
        run++;
        var repeats = sendFrom(Math.max(0, log.size() - 1 - random.nextInt(12)));
        if (key == Key.KEYLESS && repeats.size() == 1) {
          int partition = repeats.getFirst().partition();
          doubtful.add(partition + ":" + (offsets[partition] - 1));
        }
        records.addAll(repeats);
      }
    }
    return records;
  }

  List<ProducerRecord<String, String>> repeatAll() {
    run++;
    return sendFrom(0);
  }

  private void transact() {
    transaction++;
    for (int steps = 1 + random.nextInt(6); steps > 0; steps--) {
      Row next = new Row(1 + random.nextInt(5), random.nextInt(3));
      boolean isFree = key != Key.PLAIN || rows.stream().noneMatch(it -> it.id == next.id);
      int choice = key == Key.KEYLESS || rows.isEmpty() ? 0 : random.nextInt(5);
      if (choice < 2 && isFree) {
        lsn++;
        create(next, "");
      } else if (choice >= 2) {
        Row old = rows.get(random.nextInt(rows.size()));
        if (choice == 2) {
          lsn++;
          delete(old, "");
        } else {
          update(
              old, choice == 3 && isFree ? new Row(next.id, old.body) : new Row(old.id, next.body));
        }
      }
    }
    while (key != Key.KEYLESS && rows.stream().map(Row::id).distinct().count() < rows.size()) {
      Row old = rows.get(random.nextInt(rows.size()));
      if (rows.size() > 4) {
        lsn++;
        delete(old, "");
      } else {
        update(old, new Row(1 + random.nextInt(5), old.body));
      }
    }
  }

  private void update(Row old, Row next) {
    lsn++;
    if (old.id != next.id) {
      delete(old, "__debezium.newkey");
      create(next, "__debezium.oldkey");
    } else {
      rows.set(rows.indexOf(old), next);
      log(old.id, "", "u", key == Key.PLAIN ? "null" : old.json(), next.json());
    }
  }

  private void create(Row row, String header) {
    rows.add(row);
    log(row.id, header, "c", "null", row.json());
  }

  private void delete(Row row, String header) {
    rows.remove(row);
    log(row.id, header, "d", (key == Key.PLAIN ? new Row(row.id, 0) : row).json(), "null");
  }

  private void log(int id, String header, String op, String before, String after) {
    String source =
        "{'ts_ms':%d,'sequence':'[\\'%d\\',\\'%d\\']','txId':%2$d,'lsn':%3$d}"
            .formatted(began + transaction, transaction, lsn);
    log.add(
        new Event(
            id,
            header,
            "'before':%s,'after':%s,'source':%s,'op':'%s'".formatted(before, after, source, op)));
  }

  private List<ProducerRecord<String, String>> sendFrom(int from) {
    return log.subList(from, log.size()).stream().map(this::send).toList();
  }

  private ProducerRecord<String, String> send(Event event) {
    sent++;
    ProducerRecord<String, String> record =
        new ProducerRecord<>(
            topic,
            key == Key.KEYLESS ? random.nextInt(3) : event.id % 3,
            began + sent,
            key == Key.KEYLESS ? null : "{\"id\":" + event.id + "}",
            "{%s,'ts_ns':%d}".formatted(event.members, sent).replace('\'', '"'));
    offsets[record.partition()]++;
    record.headers().add("__debezium.context.runId", ("run " + run).getBytes(UTF_8));
    if (!event.header.isEmpty()) {
      record.headers().add(event.header, new byte[0]);
    }
    return record;
  }
}
