package dev.rangefence.controller.state;

import dev.rangefence.control.lease.Deed;
import dev.rangefence.control.lease.LeaseMessage.Assigned;
import dev.rangefence.core.Interval;
import dev.rangefence.protocol.map.CacheServer;
import dev.rangefence.protocol.map.MapUpdate;
import java.util.ArrayList;
import java.util.List;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;

/** What one command did, for the leader to pass on. The state fills it in. */
public final class Effects {
  /** A lease's id or a token, for the commands that yield one. */
  public long result;

  /** The ranges that were replaced, and those that replaced them. */
  public final List<Range> removed = new ArrayList<>();

  public final List<Range> added = new ArrayList<>();

  /** What to tell each lease whose ranges changed. */
  public final SortedMap<Long, Assigned> assigned = new TreeMap<>();

  /** The leases that gained or lost positions in the map, and should hear of it first. */
  public final SortedSet<Long> remapped = new TreeSet<>();

  /** Whether the map has stopped naming an ended lease somewhere. */
  public boolean tookOver;

  /** The positions that are no longer in doubt (I7). */
  public final List<Interval> trusted = new ArrayList<>();

  /** The ranges that did not get the fresh tokens that were asked for, since they are in doubt. */
  public final List<Deed> unrefreshed = new ArrayList<>();

  public final List<CacheServer> joined = new ArrayList<>();
  public final List<Long> ended = new ArrayList<>();

  /** Those whose leases have ended by running out. */
  public final List<CacheServer> expired = new ArrayList<>();

  final List<MapUpdate.Span> spans = new ArrayList<>();
  final List<Long> left = new ArrayList<>();

  Effects() {}
}
