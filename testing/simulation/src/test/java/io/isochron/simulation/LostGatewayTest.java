package io.isochron.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.isochron.catalog.Command;
import io.isochron.catalog.Precondition;
import io.isochron.catalog.state.Reservation;
import io.isochron.catalog.state.User;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class LostGatewayTest {
  @Test
  void theSupervisorTakesBackWhatAGatewayOfFormat2HadDefinedEarly() {
    Scene.playAtVersion(
        4,
        List.of("row"),
        scene -> {
          List<Reservation.Name> names = List.of(Reservation.Kind.USER.of("ann"));
          long reservation = scene.writes.holdLabel(User.ADMIN, "kept open", Scene.WAIT);
          scene.writes.run(
              new Command.Reserve(reservation, User.ADMIN, names, 0, false), Scene.WAIT);
          scene.writes.run(
              new Command.Together(
                  List.of(new Command.As(User.ADMIN, new Command.CreateUser("ann", false, null))),
                  List.of(),
                  Precondition.of(scene.catalog.state(), Map.of(), 0),
                  new Command.Inverses(
                      reservation, List.of(new Command.DropUsers(List.of("ann"), false)), false)),
              Scene.WAIT);
          scene.clock.sleep(Duration.ofSeconds(10));
          assertThat(scene.catalog.state().access().users()).containsKey("ann");

          scene.network.cut("gateway", "catalog");
          scene.network.cut("catalog", "gateway");
          scene.clock.sleep(Duration.ofSeconds(20));
          scene.network.heal();

          scene.await(() -> scene.catalog.state().writes().isEmpty());
          assertThat(scene.catalog.state().access().users()).doesNotContainKey("ann");
        });
  }
}
