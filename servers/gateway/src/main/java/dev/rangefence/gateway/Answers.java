package dev.rangefence.gateway;

import dev.rangefence.client.Versioned;
import dev.rangefence.core.Version;
import java.util.List;

/** What a read found, in the order of its keys. */
interface Answers {
  int size();

  Version version(int index);

  /** The value as a part of a reply, or a null reply. A reply must use each value exactly once. */
  Resp value(int index);

  static Answers of(List<Versioned> found) {
    return new Answers() {
      @Override
      public int size() {
        return found.size();
      }

      @Override
      public Version version(int index) {
        return found.get(index).version();
      }

      @Override
      public Resp value(int index) {
        Versioned answer = found.get(index);
        return answer.found() ? new Resp.Bulk(answer.value()) : new Resp.Null();
      }
    };
  }
}
