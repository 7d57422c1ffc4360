package io.isochron.engine.server;

import io.isochron.core.error.IsochronException;
import io.isochron.core.error.SqlState;
import io.isochron.core.schema.Schema;
import java.util.List;

/**
 * What a copy of a cluster has in place of the original's server: one that is always away.
 *
 * @param evidence the file that shows the data folder to be a copy
 */
record ForeignServer(String evidence) implements Server {
  @Override
  public void check() {
    throw refusal();
  }

  @Override
  public List<Generation> list() {
    throw refusal();
  }

  @Override
  public Store create(Generation generation, Schema schema) {
    throw refusal();
  }

  @Override
  public Store open(Generation generation) {
    throw refusal();
  }

  @Override
  public void drop(Generation generation) {
    throw refusal();
  }

  @Override
  public void close() {}

  private IsochronException refusal() {
    return SqlState.NODE_UNREACHABLE.error(
        ("this node's folders were copied, and its server belongs to the original; once its URL"
                + " names a copy of the server, or the original is gone for good, delete %s and"
                + " restart the node")
            .formatted(evidence));
  }
}
