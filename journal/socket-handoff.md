# Rings between the engine and the send thread
