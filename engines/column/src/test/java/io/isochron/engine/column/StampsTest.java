package io.isochron.engine.column;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class StampsTest {
  private final Stamp.Packer packer = new Stamp.Packer();

  @Test
  void laterStampsAreFoundInWhateverOrderTheyCame() {
    Stamps stamps = Stamps.NONE;
    for (int delta : new int[] {2, 9, 7, 1, 8, 3}) {
      stamps = stamps.with(delta, new int[] {delta}, 1, packer);
    }
    assertThat(stamps.after(3)).extracting(Stamp::delta).containsExactly(8L, 7L, 9L);
    assertThat(stamps.after(8)).extracting(Stamp::delta).containsExactly(9L);
    assertThat(stamps.after(9)).isEmpty();
  }

  @Test
  void theSearchForLaterStampsLeavesTheEarlierOnesAlone() {
    // Only a search that went past the stamp of delta 1 would come upon the one behind it.
    Stamp bait = packer.pack(7, new int[] {0}, 1, null);
    Stamp earlier = new Stamp(1, 1, bait.gaps(), bait, 1);
    Stamps stamps = new Stamps(new long[] {1}, 1, earlier, 1, 0).with(2, new int[] {1}, 1, packer);
    assertThat(stamps.after(1)).extracting(Stamp::delta).containsExactly(2L);
  }
}
