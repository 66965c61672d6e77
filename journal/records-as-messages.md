# Messages are records, and their codec is derived

## The problem

The system has about ten protocols and several replicated state machines. Each message needs a binary form
that is bounded against bad input, and the protocol code should be able to `switch` over a sealed type
with no `default`, so that a forgotten case does not compile.

## Options

| Option | For | Against |
|---|---|---|
| Protocol Buffers (not built) | Evolves by field number; well known | The generated classes are neither sealed nor null-marked, and know nothing of `Key` or `Token`, so each message would exist twice, with a mapping between. It would add protobuf to the client's dependencies. A value off the heap needs a wrapper to avoid a copy. |
| A codec by hand for each message | Fastest | Two methods per record that must mirror each other, each a place to forget a bound |
| One codec, derived from the declaration | The record is the only statement of the format; bounds are checked in one place | Boxing and method handles; reordering components silently changes the format |

Encoding and decoding one read of eight keys, on a busy machine, in three rounds of a million:

| | ns per message |
|---|---|
| Derived | 1,909, 1,413, 1,146 |
| By hand | 867, 485, 489 |

## Choice

Derive by default, and let a type supply a hand-written codec through a field named `CODEC`. The
difference, about 0.7 µs a message, is nothing beside a commit or a system call, and matters only for the
read request and its answers.

The silent-change risk is met by a test that compares the shape of every wire and disk type with a
checked-in listing. Recursive types are refused when the codec is derived, which removes stack exhaustion
as a class of bad input without counting depth.
