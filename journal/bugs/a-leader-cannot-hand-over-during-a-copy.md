# A leader cannot hand over while a newcomer copies its group

Found by an independent test, which added a storage node and then gave a group's leader one fault. With its port closed, the group was out for good. With its disk full, every put was refused until the copy ended.

JRaft keeps its change of members open for the whole copy, and refuses any transfer of the lead meanwhile. So the copy blocked the hand-over, and the leader's fault blocked the copy.

A leader that must make way now dismisses the learner, and transfers the lead as soon as JRaft has given the change up. The next leader adds the newcomer again.
Transfers that only balance the load still wait, since they are not worth interrupting a copy.

Test: two cases in `UnfitLeaderTest`. Without the fix, each waited a minute in vain.
