package io.isochron.loader.export;

import io.isochron.client.wire.WireConnection.Sink;
import java.io.Closeable;
import java.sql.SQLException;

/** A file of some format, to which several threads add rows. Closing it completes it. */
interface TableFile extends Closeable {
  /** One thread's rows. */
  interface Part extends Sink {
    void finish() throws SQLException;
  }

  /** The format in which the parts take their COPY data. */
  String copyFormat();

  Part newPart();
}
