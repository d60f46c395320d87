package io.crossdock.storage;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class SharedPlacementTest {
  @Test
  void rememberedOwnersEqualComputedOnes() {
    List<String> names = IntStream.range(0, 100).mapToObj(i -> "worker-" + i).toList();
    CachePlacement computed = new CachePlacement(names);
    CachePlacement shared = CachePlacement.getSharedPlacement(names);

    // Each section is looked up twice, and many share a slot.
    for (int i = 0; i < 100_000; i++) {
      assertThat(shared.findOwners("file", i % 50_000))
          .isEqualTo(computed.findOwners("file", i % 50_000));
    }
    assertThat(CachePlacement.getSharedPlacement(names)).isSameAs(shared);
  }
}
