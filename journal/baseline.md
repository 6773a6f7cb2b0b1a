# The baseline of `./dev bench pipelines`

The first baseline is commit `fe352d26f6328a78d0adb05570f00a3af425dfcb`. Its tasks run in namespaces but are
not pinned, and its checkpointer is Edge.

Figures to follow.
