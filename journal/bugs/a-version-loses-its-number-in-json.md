# A version loses its number in JSON

Found by a model that ran one program against 0.3.0 and its successor. To hide [an absence's bound](a-first-grant-undoes-a-delete.md), `Version` had become a plain class.
Jackson finds a record's components, but of a class only the getters, so it wrote `{"absent":false}` with no error.

| Option | Verdict |
|---|---|
| A getter `getValue()` | Mends writing alone, and drops the bound |
| Jackson's annotations | A dependency of every application, for one library |
| A record of the encoded number alone | `value` would turn negative for an absence, or the field would get a new name |
| **A record of `value` and `absence`** | Chosen. What 0.3.0 wrote reads as before, and a version that travels as JSON keeps its bound |

Costs: eight more bytes for each `Version` object. A record pattern on it needs a second component. The codec has its own entry for the type, so nothing changes on the wire or on disk.

Test: `ValuesTest`.

## A default mapper could not read it back

Found by a model that tested the client. Jackson 2 took `isAbsent()` for a property, wrote it, and then refused it as unknown. Our test had switched that refusal off, and now uses a default mapper.
The method has the JDK's own `@Transient`, which Jackson heeds: it no longer writes `absent`, and passes over it in what earlier releases wrote. A runtime without the module `java.desktop` ignores the annotation, and behaves as before.
