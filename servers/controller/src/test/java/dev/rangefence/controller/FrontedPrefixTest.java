package dev.rangefence.controller;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** Once {@code sql/} is reserved, no server has a lease without knowing it (F10). */
class FrontedPrefixTest extends Story {
  @Test
  void itIsDoneOnlyOnceAServerThatCannotHearHasLostItsLease() {
    cutFromControllers(a);

    cluster.await(cluster.admin.reserveFronted());

    assertThat(cluster.await(cluster.admin.status()).servers())
        .hasSize(2)
        .allMatch(server -> cluster.owners.get(server.name()).fronts);
  }

  @Test
  void aNewServerHearsOfItBeforeItsWelcome() {
    cluster.await(cluster.admin.reserveFronted());
    cluster.owners.values().forEach(owner -> owner.process.crash());
    restore(cluster.group().end().index());

    assertThatANewServerHears();
  }

  @Test
  void rebuiltControllersLearnItFromAServer() {
    cluster.await(cluster.admin.reserveFronted());
    rebuildTheControllers();

    assertThatANewServerHears();
  }

  private void rebuildTheControllers() {
    eraseTheCharter();
    restore(0);
    cluster.await(cluster.admin.recover());
    cluster.settle(seconds(10));
  }

  private void assertThatANewServerHears() {
    Owner newcomer = cluster.startOwner("cache-4");
    cluster.runUntil(() -> newcomer.agent.self() != null, seconds(20));
    assertThat(newcomer.fronts).isTrue();
  }
}
