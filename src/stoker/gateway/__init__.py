"""The OpenAI chat API on a cluster, for agents that know nothing of Stoker."""
