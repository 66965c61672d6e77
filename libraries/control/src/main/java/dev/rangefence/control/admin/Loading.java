package dev.rangefence.control.admin;

import dev.rangefence.core.Bytes;
import dev.rangefence.core.Key;
import dev.rangefence.core.Token;
import dev.rangefence.core.internal.GatewayKeys;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * What a loader, which is {@code restore} or a first {@code import}, and the nodes agree on (I9).
 *
 * <pre>
 * no cluster --create--------> open
 * no cluster --a loader------> closed --a banner says "opened"--> open
 * </pre>
 *
 * <p>Only a loader writes while the cluster is closed, and only applications once it is open.
 * Nothing leads back, so knowledge that is out of date can only say "closed".
 */
public final class Loading {
  /**
   * How the name of a loader's client begins, and all of it until the cluster's version is 0.6. It
   * guards against accidents, and gives no right.
   */
  public static final String CLIENT_NAME = "rangefence-restore";

  /** What applications are told while the cluster is closed. */
  public static final String CLOSED =
      "the cluster is closed until it has been loaded. Let 'rangefence restore' or 'import' finish,"
          + " or run the same command again. 'rangefence restore --abandon' gives up the rest";

  /** What a loader is told once it is open. */
  public static final String OPEN =
      "the cluster is open to applications, and loading it now could undo their deletes";

  /** What a loader is told if it began under controllers that have been replaced since. */
  public static final String SUPERSEDED =
      "the cluster has been recovered since this run began, so run the command again";

  /**
   * The hidden keys in which storage records what is being loaded, and then that the cluster has
   * opened. They lie all over, since storage may lose some groups.
   */
  public static final List<Key> BANNERS =
      IntStream.range(0, 64).mapToObj(i -> GatewayKeys.prefix("restore " + i).asKey()).toList();

  /** The banners' last value. Any other names the source that is being loaded. */
  public static final Bytes OPENED = Bytes.utf8("opened");

  private Loading() {}

  /**
   * The name of a loader that began under the controllers of this birth. A recovery may lose the
   * banners and let another source begin, so servers take no write from a run that is older.
   */
  public static String clientName(Token birth) {
    return CLIENT_NAME + "-" + birth;
  }

  /** Whether a banner with this value opens the cluster. */
  public static boolean opens(@Nullable Bytes banner) {
    return OPENED.equals(banner);
  }
}
