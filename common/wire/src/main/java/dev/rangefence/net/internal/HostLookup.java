package dev.rangefence.net.internal;

import dev.rangefence.core.Address;
import io.netty.util.NetUtil;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.UnknownHostException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.function.Function;
import java.util.stream.Stream;

/** Finds the address to dial for a host name. For any thread. */
public final class HostLookup {
  private static final int PROBE_MILLIS = 500;

  /** Looking up a name blocks, so it is kept off the loops. */
  private static final Executor THREADS =
      Executors.newCachedThreadPool(new DefaultThreadFactory("rangefence-lookup", true));

  private final Map<Address, CompletableFuture<InetSocketAddress>> choices =
      new ConcurrentHashMap<>();
  private final Map<Address, CompletableFuture<List<InetAddress>>> lookups =
      new ConcurrentHashMap<>();
  private final Map<Address, List<String>> heard = new ConcurrentHashMap<>();
  private volatile Function<Address, CompletableFuture<List<String>>> secondSource =
      address -> CompletableFuture.completedFuture(List.of());

  public void useSecondSource(Function<Address, CompletableFuture<List<String>>> source) {
    secondSource = source;
  }

  /** What this process's own resolver says. */
  public CompletableFuture<List<InetAddress>> addressesOf(Address address) {
    return oneAtATime(lookups, address, HostLookup::lookUp);
  }

  /** The result is unresolved if the host is unknown. */
  CompletableFuture<InetSocketAddress> targetFor(Address address) {
    return isName(address)
        ? oneAtATime(choices, address, this::find)
        : CompletableFuture.completedFuture(find(address));
  }

  /** Says that the last target does not answer. What the second source finds joins later ones. */
  void doubt(Address address) {
    if (isName(address)) {
      secondSource.apply(address).thenAccept(found -> heard.put(address, found));
    }
  }

  static boolean isName(Address address) {
    return !NetUtil.isValidIpV4Address(address.host())
        && !NetUtil.isValidIpV6Address(address.host());
  }

  /** So that a dead resolver costs few threads. */
  private static <T> CompletableFuture<T> oneAtATime(
      Map<Address, CompletableFuture<T>> running, Address address, Function<Address, T> work) {
    CompletableFuture<T> result =
        running.computeIfAbsent(
            address, unused -> CompletableFuture.supplyAsync(() -> work.apply(address), THREADS));
    return result.whenComplete((found, failure) -> running.remove(address, result));
  }

  private InetSocketAddress find(Address address) {
    Stream<InetAddress> others =
        heard.getOrDefault(address, List.of()).stream()
            .map(NetUtil::createInetAddressFromIpAddressString)
            .filter(Objects::nonNull);
    List<InetAddress> hosts = Stream.concat(lookUp(address).stream(), others).distinct().toList();
    return hosts.isEmpty()
        ? InetSocketAddress.createUnresolved(address.host(), address.port())
        : choose(hosts, address.port());
  }

  private static List<InetAddress> lookUp(Address address) {
    try {
      return List.of(InetAddress.getAllByName(address.host()));
    } catch (UnknownHostException e) {
      return List.of();
    }
  }

  /**
   * A name with several addresses may stand for several nodes, as a headless service does, so this
   * takes one that accepts connections. The order is random, to spread clients over the nodes and
   * to get a retry past one that accepts and then says nothing.
   */
  static InetSocketAddress choose(List<InetAddress> hosts, int port) {
    List<InetAddress> shuffled = new ArrayList<>(hosts);
    Collections.shuffle(shuffled);
    return shuffled.stream()
        .map(host -> new InetSocketAddress(host, port))
        .filter(candidate -> hosts.size() == 1 || accepts(candidate))
        .findFirst()
        .orElseGet(() -> new InetSocketAddress(hosts.get(0), port));
  }

  private static boolean accepts(InetSocketAddress candidate) {
    try (Socket probe = new Socket()) {
      probe.connect(candidate, PROBE_MILLIS);
      return true;
    } catch (IOException e) {
      return false;
    }
  }
}
