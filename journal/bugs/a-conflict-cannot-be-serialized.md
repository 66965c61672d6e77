# A conflict cannot be serialized

Found by a model that tested the client. `ConflictException` held a `Version`, which is not `Serializable`, so a framework that ships exceptions got a `NotSerializableException` in its place.

It now holds the encoded version and the key's bytes. Making `Version` and `Key` serializable would have added a format to keep. The client's other exceptions hold only an enum.

Test: `ConflictExceptionTest`.
