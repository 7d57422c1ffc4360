package io.isochron.catalog.wire;

import io.isochron.catalog.state.Boot;
import io.isochron.core.bytes.Since;
import io.isochron.core.run.Done;
import io.isochron.rpc.Lane;
import io.isochron.rpc.Method;
import java.time.Duration;
import java.util.List;
import java.util.UUID;

/** The messages of read leases. No table has one before version 5. */
public final class LeaseMethods {
  /** From a gateway to the leader. */
  public static final Method<Wanted, Lease> ASK =
      Method.of("catalog.lease", Lane.CONTROL, Wanted.class, Lease.class);

  /**
   * From the leader to a gateway, which gives up those leases, and any that it has asked for. Any
   * other run refuses.
   */
  public static final Method<Revocation, Done> REVOKE =
      Method.of("catalog.revoke", Lane.CONTROL, Revocation.class, Done.class);

  private LeaseMethods() {}

  @Since(5)
  public record Wanted(UUID clusterId, Boot run, int table) {}

  /**
   * The table reads as in the latest state in any from this index on.
   *
   * @param length counted from before the request was sent
   */
  @Since(5)
  public record Lease(long index, Duration length) {
    public static final Lease REFUSED = new Lease(0, Duration.ZERO);
  }

  @Since(5)
  public record Revocation(Boot run, List<Integer> tables) {}
}
