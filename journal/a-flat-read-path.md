# What a read costs in the client
