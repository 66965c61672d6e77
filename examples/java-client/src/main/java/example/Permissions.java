package example;

import dev.rangefence.client.Condition;
import dev.rangefence.client.ConflictException;
import dev.rangefence.client.RangefenceClient;
import dev.rangefence.client.RefusedException;
import dev.rangefence.client.UnknownOutcomeException;
import dev.rangefence.client.Versioned;
import dev.rangefence.client.WriteException;
import dev.rangefence.core.Bytes;
import dev.rangefence.core.Key;
import dev.rangefence.core.Version;

/** An administrator grants and revokes access, while an application server checks it. */
public final class Permissions {
  private static final Key ALICE = Key.of("acl:{report-7}:alice");
  private static final Bytes EDITOR = Bytes.utf8("editor");

  private Permissions() {}

  public static void main(String[] args) throws WriteException {
    if (args.length != 1) {
      System.err.println(
          "usage: Permissions HOST:PORT[,...]  (cache servers, from 'rangefence status')");
      System.exit(2);
    }
    try (RangefenceClient admin = RangefenceClient.builder(args[0]).build();
        RangefenceClient server = RangefenceClient.builder(args[0]).build()) {
      Version seen = admin.get(ALICE).version();
      System.out.println("grant: " + grant(admin, seen));

      int allowed = 0;
      for (int i = 0; i < 1000; i++) {
        allowed += mayEdit(server) ? 1 : 0;
      }
      System.out.println(
          "allowed " + allowed + " times, of which " + server.stats().local() + " with no message");

      admin.delete(ALICE);
      System.out.println("after the revocation, allowed: " + mayEdit(server));
      System.out.println("the same grant again: " + grant(admin, seen));
    }
  }

  /** Grants only if nothing has changed since {@code seen}, so it can never undo a revocation. */
  private static String grant(RangefenceClient client, Version seen) {
    try {
      client.put(ALICE, EDITOR, Condition.ifVersion(seen));
      return "done";
    } catch (ConflictException e) {
      return "not done, because the record has changed";
    } catch (RefusedException e) {
      return "not done, and safe to try again: " + e.getMessage();
    } catch (UnknownOutcomeException e) {
      return "perhaps done; repeat it with the same version: " + e.getMessage();
    }
  }

  private static boolean mayEdit(RangefenceClient client) {
    Versioned role = client.get(ALICE);
    return role.found() && role.value().equals(EDITOR);
  }
}
