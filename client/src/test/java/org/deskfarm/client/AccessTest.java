package org.deskfarm.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.deskfarm.core.env.Identity;
import org.deskfarm.core.env.Refused;
import org.deskfarm.core.env.Requests;
import org.deskfarm.format.wire.Refusal;
import org.deskfarm.format.wire.Reply;
import org.deskfarm.net.Authority;
import org.junit.jupiter.api.Test;

class AccessTest {
  @Test
  void aDrainThatIsRefusedDoesNotBegin() {
    List<String> draining = new ArrayList<>();
    Requests leader =
        request -> {
          if (request.getAccess().hasRelianceOn()) {
            throw new Refused(Refusal.Reason.UNAVAILABLE, "lost files may still need it");
          }
          draining.add(request.getAccess().getDrain());
          return Reply.getDefaultInstance();
        };
    var admin = Authority.create().issue(new Identity(Identity.Role.ADMIN, "it"));
    var access = new Access(leader, admin, Path.of("authority.pem"));

    assertThatThrownBy(() -> access.drain("pc7")).hasMessageContaining("may still need it");
    assertThat(draining).isEmpty();
  }
}
