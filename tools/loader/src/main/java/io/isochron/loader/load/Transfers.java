package io.isochron.loader.load;

import io.isochron.client.wire.WireConnection;
import io.isochron.loader.input.PackingSink;
import io.isochron.loader.input.Piece;
import io.isochron.loader.input.TableColumns;
import java.nio.ByteBuffer;
import java.sql.SQLException;
import java.time.ZoneId;
import java.util.concurrent.atomic.AtomicLong;

/** Pours pieces into COPYs, as text or packed, and tells the choice how each went. Thread-safe. */
final class Transfers {
  private final TableColumns table;
  private final ZoneId zone;
  private final PackingChoice choice;
  private final Progress progress;

  Transfers(TableColumns table, ZoneId zone, PackingChoice choice, Progress progress) {
    this.table = table;
    this.zone = zone;
    this.choice = choice;
    this.progress = progress;
  }

  /** As a {@code Sql.tableName}. */
  String table() {
    return table.table();
  }

  Transfer of(Piece piece, WireConnection connection) {
    return new Transfer(piece, connection);
  }

  /** One try at one piece. */
  final class Transfer implements Parts.Pace {
    private final Piece piece;
    private final WireConnection connection;
    private final boolean isChosen;
    private final boolean packs;

    private final AtomicLong read = new AtomicLong();

    // Guarded by this.
    private long waitingNanos;
    private long waitingSince;
    private boolean isWaiting;

    private Transfer(Piece piece, WireConnection connection) {
      this.piece = piece;
      this.connection = connection;
      isChosen = PackingSink.suits(table, piece.form());
      packs = isChosen && choice.packsNext(connection.isLocal());
    }

    Piece.Form form() {
      return packs ? Piece.Form.packed(piece.form().columns()) : piece.form();
    }

    /** Begins a COPY of that form. */
    void begin(String sql) throws SQLException {
      setWaiting(true);
      var _ = connection.beginCopy(sql);
      setWaiting(false);
    }

    /** Waits until the data is on the nodes. */
    void finish() throws SQLException {
      setWaiting(true);
      connection.endCopy();
    }

    private synchronized void setWaiting(boolean waits) {
      waitingNanos = waitedNanos();
      waitingSince = System.nanoTime();
      isWaiting = waits;
    }

    @Override
    public synchronized long waitedNanos() {
      return waitingNanos + (isWaiting ? System.nanoTime() - waitingSince : 0);
    }

    @Override
    public long readBytes() {
      return read.get();
    }

    /** Sends the data, and returns the piece's digest. */
    long send() throws SQLException {
      long waitedBefore = waitedNanos();
      long began = System.nanoTime();
      long digest;
      if (packs) {
        PackingSink packer = new PackingSink(table, piece.form(), zone, this::write);
        digest = piece.send(packer, this::count);
        packer.finish();
      } else {
        digest = piece.send(this::write, this::count);
      }
      if (isChosen) {
        choice.sent(packs, read.get(), System.nanoTime() - began, waitedNanos() - waitedBefore);
      }
      return digest;
    }

    /** Is called once, whether or not the data was sent. */
    void end() {
      if (isChosen) {
        choice.ended(packs);
      }
    }

    /** Takes back its progress, since the piece is to be sent again. */
    void undo() {
      progress.add(-read.getAndSet(0));
    }

    private void write(ByteBuffer data) throws SQLException {
      setWaiting(true);
      connection.copy(data);
      setWaiting(false);
    }

    private void count(long bytes) {
      read.addAndGet(bytes);
      progress.add(bytes);
    }
  }
}
